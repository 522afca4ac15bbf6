package dev.tuvalu.storage.bookkeeper;

import com.google.common.base.Stopwatch;
import dev.tuvalu.storage.common.PrivateFields;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LogMark;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;

/**
 * Makes a bookie replace its open journal file and entry log at intervals. BookKeeper does so only by size, and deletes only
 * closed files, so an idle bookie would keep the entries of deleted ledgers, and the IDs in them, for hours.
 *
 * <p>The bookie's own threads replace each file at their next write, which the logs' heartbeats supply. Confined to the thread
 * of one {@code PeriodicTask}.
 */
public final class FileRollover {
    private static final String JOURNAL_LIMIT_FIELD = "maxJournalSize";

    private final Duration interval;
    private final Journal journal;
    private final long maxJournalBytes;
    private final AtomicBoolean entryLogRequest;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private long previousJournalId = -1;
    private long expiredJournalId = -1;

    public FileRollover(Bookie bookie, Duration interval) {
        this.interval = interval;
        this.journal = ((BookieImpl) bookie).getJournals().getFirst();
        this.maxJournalBytes = PrivateFields.readField(journal, JOURNAL_LIMIT_FIELD, Long.class);
        Object storage = ((DbLedgerStorage) bookie.getLedgerStorage())
                .getLedgerStorageList()
                .getFirst();
        Object entryLogger = PrivateFields.readField(storage, "entryLogger", Object.class);
        Object manager = PrivateFields.readField(entryLogger, "entryLogManager", Object.class);
        this.entryLogRequest = PrivateFields.readField(manager, "shouldCreateNewEntryLog", AtomicBoolean.class);
    }

    public void requestDueRollover() {
        LogMark mark = journal.getLastLogMark().getCurMark();
        if (stopwatch.elapsed().compareTo(interval) >= 0) {
            stopwatch.reset().start();
            // A journal that has reached its size limit within the interval needs no request.
            expiredJournalId = previousJournalId;
            previousJournalId = mark.getLogFileId();
            entryLogRequest.set(true);
        }
        // The next file has this limit too until the next call, so a limit of 0 would create a file per write.
        PrivateFields.writeField(
                journal,
                JOURNAL_LIMIT_FIELD,
                mark.getLogFileId() == expiredJournalId ? mark.getLogFileOffset() : maxJournalBytes);
    }
}
