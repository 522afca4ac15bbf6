package dev.tuvalu.storage.disk;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LogMark;

/** Waits for the journal of a started bookie. Thread-safe. */
public record JournalSync(Bookie bookie) {
    public Journal getJournal() {
        return ((BookieImpl) bookie).getJournals().getFirst();
    }

    /**
     * Returns the end of the fsynced records, once they include those that are queued now, or after {@code timeout}. The journal's
     * thread also checks the size limit, and moves its mark to the file that it had open.
     */
    public LogMark syncJournal(Duration timeout) {
        var result = new CompletableFuture<Boolean>();
        bookie.forceLedger(/* ledgerId= */ 0, (_, _, _, _, _) -> result.complete(true), null);
        result.completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return new LogMark(getJournal().getLastLogMark().getCurMark());
    }
}
