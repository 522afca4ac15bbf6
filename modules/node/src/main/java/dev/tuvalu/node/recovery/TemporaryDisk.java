package dev.tuvalu.node.recovery;

import com.google.common.io.Files;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.node.disk.LocalDisk;
import dev.tuvalu.table.dormant.DormantDisk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;

/** A private directory for the dormant rows of the shard that is being repaired. */
final class TemporaryDisk implements AutoCloseable {
    static final String ADVICE =
            "Name a directory with direct I/O and twice a shard's size in JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=DIRECTORY";

    private final Path directory = java.nio.file.Files.createTempDirectory("tuvalu-recover-");
    private final LocalDisk disk;

    TemporaryDisk(EventLoop timers) throws IOException {
        disk = new LocalDisk(directory, OptionalLong.empty(), timers);
    }

    DormantDisk getDisk() {
        return disk.getDisk();
    }

    /** Tolerates the deletions that the disk's threads are still making. */
    @Override
    public void close() throws IOException {
        disk.close();
        Files.fileTraverser().depthFirstPostOrder(directory.toFile()).forEach(File::delete);
    }
}
