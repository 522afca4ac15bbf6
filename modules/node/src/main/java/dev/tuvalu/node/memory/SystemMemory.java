package dev.tuvalu.node.memory;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads the available memory of the machine, and of each cgroup of version 1 or 2 that limits this process. Thread-safe. */
final class SystemMemory {
    /**
     * The machine or one cgroup.
     *
     * @param availableBytes the unused memory and the page cache, which the kernel reclaims before it kills a process
     */
    record Scope(long totalBytes, long availableBytes) {}

    private enum CgroupVersion {
        V1("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
        V2("memory.max", "memory.current", "");

        final String limitFile;
        final String usageFile;
        final String statisticPrefix;

        CgroupVersion(String limitFile, String usageFile, String statisticPrefix) {
            this.limitFile = limitFile;
            this.usageFile = usageFile;
            this.statisticPrefix = statisticPrefix;
        }
    }

    private record Cgroup(CgroupVersion version, Path directory) {}

    private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();
    private static final Splitter OPTIONS = Splitter.on(',');
    private static final String CONTROLLER = "memory";

    private final Path rootDirectory;
    private final List<Cgroup> cgroups;

    /** {@code rootDirectory} contains {@code proc} and the cgroups' mount points. */
    SystemMemory(Path rootDirectory) {
        this.rootDirectory = rootDirectory;
        this.cgroups = listCgroups();
    }

    /** Omits each scope whose files are unreadable. */
    List<Scope> readScopes() {
        var scopes = new ArrayList<Scope>();
        List<String> lines = readLines(rootDirectory.resolve("proc/meminfo"));
        OptionalLong totalKibibytes = findField(lines, "MemTotal:");
        OptionalLong availableKibibytes = findField(lines, "MemAvailable:");
        if (totalKibibytes.isPresent() && availableKibibytes.isPresent()) {
            scopes.add(new Scope(totalKibibytes.getAsLong() << 10, availableKibibytes.getAsLong() << 10));
        }
        long machineBytes =
                scopes.isEmpty() ? Long.MAX_VALUE / 2 : scopes.getFirst().totalBytes();
        cgroups.forEach(cgroup -> readCgroup(cgroup, machineBytes).ifPresent(scopes::add));
        return scopes;
    }

    /** Returns the anonymous and shared memory of this process, which the kernel cannot drop. The heap of ZGC is shared memory. */
    long readProcessBytes() {
        List<String> lines = readLines(rootDirectory.resolve("proc/self/status"));
        return (findField(lines, "RssAnon:").orElse(0)
                        + findField(lines, "RssShmem:").orElse(0))
                << 10;
    }

    private static Optional<Scope> readCgroup(Cgroup cgroup, long machineBytes) {
        CgroupVersion version = cgroup.version();
        long limitBytes =
                readNumber(cgroup.directory().resolve(version.limitFile)).orElse(Long.MAX_VALUE);
        if (limitBytes >= machineBytes) {
            return Optional.empty();
        }
        List<String> statistics = readLines(cgroup.directory().resolve("memory.stat"));
        long pageCacheBytes =
                findField(statistics, version.statisticPrefix + "active_file").orElse(0)
                        + findField(statistics, version.statisticPrefix + "inactive_file")
                                .orElse(0);
        return readNumber(cgroup.directory().resolve(version.usageFile)).stream()
                .mapToObj(usedBytes -> new Scope(limitBytes, limitBytes - usedBytes + pageCacheBytes))
                .findFirst();
    }

    /** Lists this process's memory cgroup and its visible ancestors, any of which may have the limit. */
    private List<Cgroup> listCgroups() {
        var found = new ArrayList<Cgroup>();
        for (String mount : readLines(rootDirectory.resolve("proc/self/mountinfo"))) {
            // The fields are in proc_pid_mountinfo(5).
            List<String> fields = WORDS.splitToList(mount);
            String type = fields.get(fields.indexOf("-") + 1);
            boolean isVersion1 = type.equals("cgroup")
                    && OPTIONS.splitToList(fields.getLast()).contains(CONTROLLER);
            if (!isVersion1 && !type.equals("cgroup2")) {
                continue;
            }
            CgroupVersion version = isVersion1 ? CgroupVersion.V1 : CgroupVersion.V2;
            Path mountedGroup = Path.of(fields.get(3));
            Path mountPoint = rootDirectory.resolve(fields.get(4).substring(1));
            Path ownGroup = findOwnGroup(version)
                    .filter(group -> group.startsWith(mountedGroup))
                    .orElse(mountedGroup);
            Path directory =
                    mountPoint.resolve(mountedGroup.relativize(ownGroup)).normalize();
            for (; directory != null && directory.startsWith(mountPoint); directory = directory.getParent()) {
                found.add(new Cgroup(version, directory));
            }
        }
        return found;
    }

    private Optional<Path> findOwnGroup(CgroupVersion version) {
        return readLines(rootDirectory.resolve("proc/self/cgroup")).stream()
                .map(line -> Splitter.on(':').limit(3).splitToList(line))
                .filter(fields ->
                        OPTIONS.splitToList(fields.get(1)).contains(version == CgroupVersion.V1 ? CONTROLLER : ""))
                .map(fields -> Path.of(fields.get(2)))
                .findFirst();
    }

    /** Returns the number that follows {@code name} at the start of a line. */
    private static OptionalLong findField(List<String> lines, String name) {
        return lines.stream()
                .filter(line -> line.startsWith(name))
                .map(line -> WORDS.splitToList(line.replace('\t', ' ')))
                .filter(words -> words.getFirst().equals(name))
                .mapToLong(words -> Long.parseLong(words.get(1)))
                .findFirst();
    }

    /** Returns empty for {@code max}, which is how version 2 writes no limit. */
    private static OptionalLong readNumber(Path file) {
        return readLines(file).stream()
                .filter(line -> !line.equals("max"))
                .mapToLong(Long::parseLong)
                .findFirst();
    }

    private static List<String> readLines(Path file) {
        try {
            // Most cgroups lack the files of one version, and an exception for each would cost more than the reads.
            return Files.isReadable(file) ? Files.readAllLines(file) : List.of();
        } catch (IOException _) {
            return List.of();
        }
    }
}
