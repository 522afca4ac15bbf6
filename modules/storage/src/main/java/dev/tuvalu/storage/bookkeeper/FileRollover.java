package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.base.Stopwatch;
import dev.tuvalu.storage.common.PrivateFields;
import dev.tuvalu.storage.disk.GuardedLedgerStorage;
import dev.tuvalu.storage.disk.ProcessRestart;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LogMark;

/**
 * Makes a bookie replace its open journal file and entry log at intervals. BookKeeper does so only by size, and deletes only
 * closed files, so an idle bookie would keep the entries of deleted ledgers, and the IDs in them, for hours.
 *
 * <p>Neither step needs a client's write, which a read-only bookie never gets. Confined to the thread of one {@code
 * PeriodicTask}.
 */
public final class FileRollover {
    private static final String JOURNAL_LIMIT_FIELD = "maxJournalSize";

    private final Duration interval;
    private final Bookie bookie;
    private final Journal journal;
    private final long maxJournalBytes;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private long previousJournalId = -1;

    public FileRollover(Bookie bookie, Duration interval) {
        this.interval = interval;
        this.bookie = bookie;
        this.journal = ((BookieImpl) bookie).getJournals().getFirst();
        this.maxJournalBytes = PrivateFields.readField(journal, JOURNAL_LIMIT_FIELD, Long.class);
    }

    public void requestDueRollover() throws Exception {
        // A failed write would end the run of a node that can still serve reads.
        if (stopwatch.elapsed().compareTo(interval) < 0
                || ProcessRestart.lacksSpace(journal.getJournalDirectory().toPath(), /* extraBytes= */ 0)) {
            return;
        }
        LogMark mark = syncJournal();
        // A journal that has reached its size limit within the interval needs no request.
        if (mark.getLogFileId() == previousJournalId) {
            // The next file has this limit too until it is restored, so a limit of 0 would create a file per write.
            PrivateFields.writeField(journal, JOURNAL_LIMIT_FIELD, mark.getLogFileOffset() - 1);
            try {
                syncJournal();
            } finally {
                PrivateFields.writeField(journal, JOURNAL_LIMIT_FIELD, maxJournalBytes);
            }
            // The next checkpoint deletes the files before the mark.
            mark = syncJournal();
        }
        previousJournalId = mark.getLogFileId();
        ((GuardedLedgerStorage) bookie.getLedgerStorage()).rollEntryLog();
        stopwatch.reset().start();
    }

    /** Makes the journal's thread check the size limit, and move the mark to the file that it had open. */
    private LogMark syncJournal() throws Exception {
        var result = new CompletableFuture<Integer>();
        bookie.forceLedger(/* ledgerId= */ 0, (code, _, _, _, _) -> result.complete(code), null);
        await(result);
        return new LogMark(journal.getLastLogMark().getCurMark());
    }
}
