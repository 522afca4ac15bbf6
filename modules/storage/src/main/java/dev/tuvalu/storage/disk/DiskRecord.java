package dev.tuvalu.storage.disk;

import dev.tuvalu.core.storage.MetadataStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;

/**
 * Identifies a data directory and dates its contents. It is stored as one {@code key=value} line per field:
 *
 * <pre>
 * format=   2; format 1 lacks the two bounds
 * node=     the bookie ID, or coordinator-N
 * cluster=  BookKeeper's instance ID; empty for a coordinator
 * counter=  see {@link DiskCounter}
 * stopped=  true when the server shut down after writing this counter
 * file=     the inode number and creation time of this very file, which a copy of the file does not share
 * unproven_below=, outdated_below=   see {@link DiskHistory}; 0 for a coordinator
 * </pre>
 *
 * @param copied whether the file that was read is a copy of the one that the server wrote; writing a record with
 *     this set makes it read as a copy
 */
public record DiskRecord(
        String node, String cluster, long counter, boolean stopped, boolean copied, DiskHistory history) {
    private static final String FILE_NAME = "disk-record";
    private static final int FORMAT = 2;
    private static final String NUMBER_PATTERN = "-?\\d{1,18}";

    /** Returns the record of a disk that is older than any that has served. */
    public static DiskRecord createInitial(String node, String cluster) {
        return new DiskRecord(node, cluster, MetadataStore.ABSENT_VERSION, false, false, DiskHistory.CURRENT);
    }

    /** Returns empty when {@code directory} has no record. */
    public static Optional<DiskRecord> read(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        List<String> lines = Files.readAllLines(file, StandardCharsets.ISO_8859_1);
        long format = getNumber(file, lines, "format");
        if (format < 1 || format > FORMAT) {
            throw new IOException(
                    "%s has format %s, but this release reads only formats 1 to %s".formatted(file, format, FORMAT));
        }
        return Optional.of(new DiskRecord(
                getField(file, lines, "node", ".+"),
                getField(file, lines, "cluster", ".*"),
                getNumber(file, lines, "counter"),
                Boolean.parseBoolean(getField(file, lines, "stopped", "true|false")),
                !getField(file, lines, "file", ".+").equals(identifyFile(file)),
                format == 1
                        ? DiskHistory.CURRENT
                        : new DiskHistory(
                                getNumber(file, lines, "unproven_below"), getNumber(file, lines, "outdated_below"))));
    }

    /** Durably and atomically replaces the record in {@code directory}. */
    public void write(Path directory) throws IOException {
        DurableFiles.replaceFile(directory.resolve(FILE_NAME), file -> {
            FileTime modifiedAt = Files.getLastModifiedTime(file);
            Files.writeString(
                    file,
                    "format=%s\nnode=%s\ncluster=%s\ncounter=%s\nstopped=%s\nfile=%s\nunproven_below=%s\noutdated_below=%s\n"
                            .formatted(
                                    FORMAT,
                                    node,
                                    cluster,
                                    counter,
                                    stopped,
                                    copied ? "copy" : identifyFile(file),
                                    history.unprovenBelow(),
                                    history.outdatedBelow()));
            // A file system without creation times reports the modification time instead, so that must not change.
            Files.setLastModifiedTime(file, modifiedAt);
        });
    }

    public DiskRecord withProgress(long newCounter, boolean nowStopped) {
        return new DiskRecord(node, cluster, newCounter, nowStopped, false, history);
    }

    public DiskRecord withHistory(DiskHistory newHistory) {
        return new DiskRecord(node, cluster, counter, stopped, copied, newHistory);
    }

    /** Returns a record whose state is at best {@link DiskState#UNPROVEN}. */
    public DiskRecord markUnproven() {
        return new DiskRecord(node, cluster, counter, false, true, history);
    }

    /** File systems reuse inode numbers, so the creation time is needed too. */
    private static String identifyFile(Path file) throws IOException {
        return Files.getAttribute(file, "unix:ino") + "/" + Files.getAttribute(file, "creationTime");
    }

    private static long getNumber(Path file, List<String> lines, String key) throws IOException {
        return Long.parseLong(getField(file, lines, key, NUMBER_PATTERN));
    }

    private static String getField(Path file, List<String> lines, String key, String pattern) throws IOException {
        return lines.stream()
                .filter(line -> line.startsWith(key + "="))
                .map(line -> line.substring(key.length() + 1))
                .filter(value -> value.matches(pattern))
                .findFirst()
                .orElseThrow(() -> new IOException(
                        "%s is corrupt: it has no valid field %s. Delete this file only, and restart the node"
                                .formatted(file, key)));
    }
}
