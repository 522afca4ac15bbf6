package dev.tuvalu.storage.disk;

import dev.tuvalu.storage.common.PrivateFields;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.bookkeeper.bookie.CheckpointSource;
import org.apache.bookkeeper.bookie.CheckpointSourceList;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LogMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the position from which a start replays the journal, in BookKeeper's file {@code lastMark}, and then deletes the earlier
 * journal files. BookKeeper overwrites that file in place, and deletes the journal files even if the write has failed. Thread-safe.
 */
final class JournalMark implements CheckpointSource {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournalMark.class);
    private static final String SOURCES_FIELD = "checkpointSourcesList";

    private record Position(LogMark mark) implements Checkpoint {
        @Override
        public int compareTo(Checkpoint other) {
            return mark.compare(((Position) other).mark());
        }
    }

    private final Journal journal;
    private final Path file;
    private LogMark storedMark = new LogMark();
    private boolean isFailing;

    private JournalMark(Journal journal, Path file) {
        this.journal = journal;
        this.file = file;
    }

    /** Takes the place of the only journal in {@code sources}, which the ledger storage and the bookie's sync thread share. */
    static void replaceJournal(CheckpointSourceList sources, Path ledgerDirectory) {
        var journal = (Journal)
                PrivateFields.readField(sources, SOURCES_FIELD, List.class).getFirst();
        PrivateFields.writeField(
                sources, SOURCES_FIELD, List.of(new JournalMark(journal, ledgerDirectory.resolve("lastMark"))));
    }

    @Override
    public Checkpoint newCheckpoint() {
        return new Position(new LogMark(journal.getLastLogMark().getCurMark()));
    }

    /** Throws nothing, because BookKeeper would turn read-only until its next change of the disk's state. */
    @Override
    public synchronized void checkpointComplete(Checkpoint checkpoint, boolean deletesFiles) {
        LogMark mark = ((Position) checkpoint).mark();
        try {
            if (mark.compare(storedMark) > 0) {
                ByteBuffer content = ByteBuffer.allocate(2 * Long.BYTES);
                mark.writeLogMark(content);
                DurableFiles.replaceFile(file, temporary -> Files.write(temporary, content.array()));
                storedMark = mark;
            }
            if (deletesFiles) {
                deleteFilesBeforeMark();
            }
            isFailing = false;
        } catch (IOException e) {
            if (!isFailing) {
                LOGGER.warn("Cannot yet advance {}, so the journal keeps its files: {}", file, e.toString());
            }
            isFailing = true;
        }
    }

    private void deleteFilesBeforeMark() throws IOException {
        for (long fileId : Journal.listJournalIds(journal.getJournalDirectory(), null)) {
            if (fileId < storedMark.getLogFileId()) {
                Files.deleteIfExists(journal.getJournalDirectory().toPath().resolve(Long.toHexString(fileId) + ".txn"));
            }
        }
    }
}
