package dev.tuvalu.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.node.memory.SystemMemory.Scope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemMemoryTest {
    private static final Scope MACHINE = new Scope(1_024_000, 512_000);
    private static final long GIB = 1L << 30;

    @TempDir
    Path root;

    @BeforeEach
    void writeMachineFiles() throws IOException {
        writeFile("proc/meminfo", "MemTotal:        1000 kB\nMemFree:          100 kB\nMemAvailable:     500 kB");
    }

    @Test
    void readsAnAncestorsLimitInVersion2() throws IOException {
        writeFile("proc/self/cgroup", "0::/tuvalu.slice/replica.service");
        writeFile("proc/self/mountinfo", "35 24 0:30 / /sys/fs/cgroup rw shared:9 - cgroup2 cgroup2 rw,nsdelegate");
        writeFile("sys/fs/cgroup/tuvalu.slice/replica.service/memory.max", "max");
        writeFile("sys/fs/cgroup/tuvalu.slice/memory.max", "9000");
        writeFile("sys/fs/cgroup/tuvalu.slice/memory.current", "8000");
        writeFile("sys/fs/cgroup/tuvalu.slice/memory.stat", "file 5030\nshmem 5000\ninactive_file 10\nactive_file 20");

        assertThat(new SystemMemory(root).readScopes()).containsExactly(MACHINE, new Scope(9000, 1030));
    }

    @Test
    void readsAContainerOfVersion1BesideAnEmptyHierarchyOfVersion2() throws IOException {
        writeFile("proc/self/cgroup", "5:cpu,cpuacct:/docker/a\n4:memory:/docker/a\n0::/");
        writeFile("proc/self/mountinfo", """
                30 24 0:26 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw
                31 24 0:27 /docker/a /sys/fs/cgroup/cpu ro master:7 - cgroup cgroup rw,cpu,cpuacct
                32 24 0:28 /docker/a /sys/fs/cgroup/memory ro master:8 - cgroup cgroup rw,memory""");
        writeFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "9000");
        writeFile("sys/fs/cgroup/memory/memory.usage_in_bytes", "8000");
        writeFile("sys/fs/cgroup/memory/memory.stat", "active_file 1\ntotal_inactive_file 10\ntotal_active_file 20");
        var memory = new SystemMemory(root);
        assertThat(memory.readScopes()).containsExactly(MACHINE, new Scope(9000, 1030));

        writeFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
        assertThat(memory.readScopes()).containsExactly(MACHINE);
    }

    @Test
    void processBytesOmitMappedFiles() throws IOException {
        writeFile(
                "proc/self/status",
                "VmRSS:\t     111 kB\nRssAnon:\t       1 kB\nRssFile:\t      10 kB\nRssShmem:\t     100 kB");

        assertThat(new SystemMemory(root).readProcessBytes()).isEqualTo(101 << 10);
    }

    @Test
    void surplusLeavesThreePercentOfEachScopeAndTheRestOfTheHeap() {
        var container = new Scope(100 * GIB, 10 * GIB);
        long expectedBytes = 10 * GIB - 3 * GIB - 2 * GIB - GIB / 4;

        assertThat(MemoryAccount.computeSurplusBytes(List.of(new Scope(200 * GIB, 50 * GIB), container), 2 * GIB))
                .isEqualTo(expectedBytes);
        assertThat(MemoryAccount.computeSurplusBytes(List.of(new Scope(200 * GIB, 12 * GIB), container), 2 * GIB))
                .isEqualTo(expectedBytes - GIB);
    }

    private void writeFile(String name, String content) throws IOException {
        Path file = root.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, content + "\n");
    }
}
