package dev.tuvalu.table.dormant;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.core.storage.RowFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names and sizes of one node's files. A file is either <em>claimed</em> by one table or <em>spare:</em> left by an earlier process
 * or copy, for a table that needs its generation. Thread-safe; only the deletions block.
 */
final class FileCatalog {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileCatalog.class);
    private static final int LOADING_PERCENT = 96;
    private static final Pattern FILE_NAME =
            Pattern.compile("(\\d{1,9})-(\\d{1,9})-(\\p{XDigit}{16})-(\\d{1,18})\\.rows");

    /** A slot is one level of one segment. The sequence number keeps a table that is closing from touching the file that its successor writes. */
    private record FileName(int shard, int slot, long generation, long sequence) {
        static final Comparator<FileName> ORDER = Comparator.comparingInt(FileName::shard)
                .thenComparingInt(FileName::slot)
                .thenComparingLong(FileName::generation)
                .thenComparingLong(FileName::sequence);

        static Optional<FileName> parseName(String name) {
            Matcher parts = FILE_NAME.matcher(name);
            return parts.matches()
                    ? Optional.of(new FileName(
                            Integer.parseInt(parts.group(1)),
                            Integer.parseInt(parts.group(2)),
                            Long.parseUnsignedLong(parts.group(3), 16),
                            Long.parseLong(parts.group(4))))
                    : Optional.empty();
        }

        static FileName createLowest(int shard, int slot) {
            return new FileName(shard, slot, Long.MIN_VALUE, 0);
        }
    }

    /** A new file may fit once the running rewrites have ended and the replaced files are deleted. */
    static final class PendingDeletionException extends IOException {
        private static final long serialVersionUID = 1;

        PendingDeletionException(String message) {
            super(message);
        }
    }

    /** A rewrite by {@code queue}, after which files of {@code freedBytes} are deleted. */
    record Replacement(RewriteQueue queue, long freedBytes) {}

    private record SpareFile(String name, long sinceNanos) {}

    private final RowFiles files;
    private final long limitBytes;
    private final Map<String, Long> sizesByName = new HashMap<>();
    private final NavigableMap<FileName, SpareFile> spareFiles = new TreeMap<>(FileName.ORDER);

    /** The claimed files that are about to be deleted. */
    private final Set<String> replacedNames = new HashSet<>();

    /** The new files whose predecessors are not yet among {@link #replacedNames}. */
    private final Set<String> rewritingNames = new HashSet<>();

    /** Those whose next rewrite frees more space than it takes, but does not fit yet. */
    private final Set<RewriteQueue> waitingQueues = new HashSet<>();

    private long usedBytes;
    private long nextSequence;

    FileCatalog(RowFiles files, long limitBytes, long nowNanos) throws IOException {
        this.files = files;
        this.limitBytes = limitBytes;
        files.listFiles()
                .forEach((name, sizeBytes) -> FileName.parseName(name).ifPresent(parsed -> {
                    sizesByName.put(name, sizeBytes);
                    spareFiles.put(parsed, new SpareFile(name, nowNanos));
                    usedBytes += sizeBytes;
                    nextSequence = Math.max(nextSequence, parsed.sequence() + 1);
                }));
    }

    RowFiles getFiles() {
        return files;
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }

    /**
     * Claims a new name, or fails at {@code table.max_disk}. A copy that is loading leaves some space to the complete ones. A rewrite that
     * adds to the files waits for those that shrink them, because it could take the space that they need.
     */
    synchronized String claimNewFile(
            int shard, int slot, long generation, long sizeBytes, @Nullable Replacement replacement)
            throws IOException {
        if (replacement != null) {
            stopWaiting(replacement.queue());
            if (sizeBytes > replacement.freedBytes() && !waitingQueues.isEmpty()) {
                throw new PendingDeletionException("Other rewrites wait for space within table.max_disk");
            }
        }
        boolean isLoading = replacement == null;
        long excessBytes = usedBytes + sizeBytes - (isLoading ? limitBytes / 100 * LOADING_PERCENT : limitBytes);
        if (excessBytes > 0) {
            if (replacement != null && sizeBytes < replacement.freedBytes()) {
                waitingQueues.add(replacement.queue());
            }
            String message = "The files have %d bytes and need %d more, but table.max_disk is %d"
                    .formatted(usedBytes, sizeBytes, limitBytes);
            throw !isLoading && (excessBytes <= sumReplacedBytes() || !rewritingNames.isEmpty())
                    ? new PendingDeletionException(message)
                    : new IOException(message);
        }
        String name =
                shard + "-" + slot + "-" + HexFormat.of().toHexDigits(generation) + "-" + nextSequence++ + ".rows";
        sizesByName.put(name, sizeBytes);
        usedBytes += sizeBytes;
        if (!isLoading) {
            rewritingNames.add(name);
        }
        return name;
    }

    synchronized void stopWaiting(RewriteQueue queue) {
        waitingQueues.remove(queue);
    }

    /** Claims a spare file of a generation. A file of another size was torn. */
    synchronized Optional<String> claimSpareFile(int shard, int slot, long generation, long sizeBytes) {
        return selectSpareFiles(shard, slot, slot + 1).entrySet().stream()
                .filter(entry -> entry.getKey().generation() == generation
                        && sizesByName.getOrDefault(entry.getValue().name(), 0L) == sizeBytes)
                .map(Map.Entry::getKey)
                .findFirst()
                .map(spareFiles::remove)
                .map(SpareFile::name);
    }

    synchronized List<Long> listSpareGenerations(int shard, int firstSlot, int endSlot) {
        return selectSpareFiles(shard, firstSlot, endSlot).keySet().stream()
                .map(FileName::generation)
                .toList();
    }

    synchronized void markReplaced(String name) {
        if (sizesByName.containsKey(name)) {
            replacedNames.add(name);
        }
    }

    /** Must follow {@link #markReplaced} for the file's predecessor. */
    synchronized void finishRewrite(String name) {
        rewritingNames.remove(name);
    }

    synchronized void markSpare(String name, long nowNanos) {
        replacedNames.remove(name);
        spareFiles.put(FileName.parseName(name).orElseThrow(), new SpareFile(name, nowNanos));
    }

    /** Deletes a claimed file. */
    void deleteFile(String name) {
        try {
            files.deleteFile(name);
        } catch (IOException error) {
            LOGGER.warn("Cannot delete {}: {}", name, error.toString());
        }
        synchronized (this) {
            replacedNames.remove(name);
            rewritingNames.remove(name);
            usedBytes -= requireNonNull(sizesByName.remove(name));
        }
    }

    /** Deletes the files that were copied in since the start, or whose deletion has failed. They may hold a deleted ID. */
    void deleteUnknownFiles() {
        try {
            for (String name : files.listFiles().keySet()) {
                if (FileName.parseName(name).isPresent() && !isKnown(name)) {
                    files.deleteFile(name);
                }
            }
        } catch (IOException error) {
            LOGGER.warn("Cannot delete the unused files of dormant rows: {}", error.toString());
        }
    }

    /** Deletes the files of the selected shards that have been spare since {@code maxSinceNanos} or earlier. */
    void deleteSpareFiles(IntPredicate isShardSelected, long maxSinceNanos) {
        List<String> names = new ArrayList<>();
        synchronized (this) {
            spareFiles
                    .entrySet()
                    .removeIf(entry -> isShardSelected.test(entry.getKey().shard())
                            && maxSinceNanos - entry.getValue().sinceNanos() >= 0
                            && names.add(entry.getValue().name()));
        }
        names.forEach(this::deleteFile);
    }

    /** Deletes the spare files of a slot for which a table has written another generation. */
    void deleteSpareFiles(int shard, int slot) {
        List<SpareFile> replaced;
        synchronized (this) {
            Map<FileName, SpareFile> selected = selectSpareFiles(shard, slot, slot + 1);
            replaced = List.copyOf(selected.values());
            selected.clear();
        }
        replaced.forEach(file -> deleteFile(file.name()));
    }

    private long sumReplacedBytes() {
        return replacedNames.stream()
                .mapToLong(name -> requireNonNull(sizesByName.get(name)))
                .sum();
    }

    private synchronized boolean isKnown(String name) {
        return sizesByName.containsKey(name);
    }

    private Map<FileName, SpareFile> selectSpareFiles(int shard, int firstSlot, int endSlot) {
        return spareFiles.subMap(FileName.createLowest(shard, firstSlot), FileName.createLowest(shard, endSlot));
    }
}
