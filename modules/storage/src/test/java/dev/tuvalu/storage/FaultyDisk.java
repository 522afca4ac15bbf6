package dev.tuvalu.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;

/** The disk of one node, with the faults and the power loss of {@code faulty_disk.c}, which gcc compiles. */
final class FaultyDisk {
    enum Fault {
        WRITE_NO_SPACE("write", "ENOSPC"),
        WRITE_IO_ERROR("write", "EIO"),
        SHORT_WRITE("write", "short"),
        SYNC_NO_SPACE("sync", "ENOSPC"),
        SYNC_IO_ERROR("sync", "EIO");

        final String operation;
        private final String result;

        Fault(String operation, String result) {
            this.operation = operation;
            this.result = result;
        }

        boolean isIoError() {
            return result.equals("EIO");
        }
    }

    private final Path stateDirectory;

    /** Must precede the node's first start. */
    FaultyDisk(NodeProcess node) throws Exception {
        Path root = Files.createDirectories(node.getDataDirectory()).toRealPath();
        stateDirectory = Files.createDirectory(Path.of(root + ".disk"));
        Files.createDirectory(stateDirectory.resolve("files"));
        Files.createDirectory(stateDirectory.resolve("failed"));
        Path source = Files.write(
                stateDirectory.resolve("faulty_disk.c"), Resources.toByteArray(Resources.getResource("faulty_disk.c")));
        String library = stateDirectory.resolve("faulty_disk.so").toString();
        NodeProcess.runCommand("gcc", "-shared", "-fPIC", "-o", library, source.toString());
        node.setEnvironment(
                Map.of("LD_PRELOAD", library, "DISK_ROOT", root + "/", "DISK_STATE", stateDirectory.toString()));
    }

    /** Fails the next operation on each kind of file that matches the glob {@code pattern}, also in later processes. */
    void failOperations(Fault fault, String pattern) throws IOException {
        clearFault();
        for (String kind : listFailedKinds()) {
            Files.delete(stateDirectory.resolve("failed").resolve(kind));
        }
        Path next = Files.writeString(
                stateDirectory.resolve("next-fault"), "%s %s,%s".formatted(fault.result, fault.operation, pattern));
        Files.move(next, stateDirectory.resolve("fault"), StandardCopyOption.ATOMIC_MOVE);
    }

    void clearFault() throws IOException {
        Files.deleteIfExists(stateDirectory.resolve("fault"));
    }

    List<String> listFailedKinds() {
        return List.of(requireNonNull(stateDirectory.resolve("failed").toFile().list()));
    }

    /** Leaves in each file of the killed node only what a successful fsync has written. */
    void losePower() throws IOException {
        for (File link : requireNonNull(stateDirectory.resolve("files").toFile().listFiles())) {
            if (!link.getName().contains(".")) {
                Path synced = Path.of(link + ".disk");
                Files.write(link.toPath(), Files.exists(synced) ? Files.readAllBytes(synced) : new byte[0]);
                Files.deleteIfExists(Path.of(link + ".dirty"));
            }
        }
    }
}
