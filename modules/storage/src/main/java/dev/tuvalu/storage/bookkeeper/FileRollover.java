package dev.tuvalu.storage.bookkeeper;

import com.google.common.base.Stopwatch;
import dev.tuvalu.storage.common.PrivateFields;
import dev.tuvalu.storage.disk.GuardedLedgerStorage;
import dev.tuvalu.storage.disk.JournalSync;
import java.io.IOException;
import java.time.Duration;
import org.apache.bookkeeper.bookie.Bookie;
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
    private static final Duration SYNC_TIMEOUT = Duration.ofHours(1);

    private final Duration interval;
    private final JournalSync journal;
    private final long maxJournalBytes;
    private final Stopwatch stopwatch = Stopwatch.createStarted();

    public FileRollover(Bookie bookie, Duration interval) {
        this.interval = interval;
        this.journal = new JournalSync(bookie);
        this.maxJournalBytes = PrivateFields.readField(journal.getJournal(), JOURNAL_LIMIT_FIELD, Long.class);
    }

    public void requestDueRollover() throws IOException {
        if (stopwatch.elapsed().compareTo(interval) < 0) {
            return;
        }
        LogMark mark = journal.syncJournal(SYNC_TIMEOUT);
        // The next file has this limit too until it is restored, so a limit of 0 would create a file per write.
        PrivateFields.writeField(journal.getJournal(), JOURNAL_LIMIT_FIELD, mark.getLogFileOffset() - 1);
        try {
            journal.syncJournal(SYNC_TIMEOUT);
        } finally {
            PrivateFields.writeField(journal.getJournal(), JOURNAL_LIMIT_FIELD, maxJournalBytes);
        }
        // The next checkpoint deletes the files before the mark.
        journal.syncJournal(SYNC_TIMEOUT);
        ((GuardedLedgerStorage) journal.bookie().getLedgerStorage()).rollEntryLog();
        stopwatch.reset().start();
    }
}
