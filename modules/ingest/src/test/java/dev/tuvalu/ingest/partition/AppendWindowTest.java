package dev.tuvalu.ingest.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class AppendWindowTest {
    private record Append(int queuePosition, long startMillis, long commitMillis) {}

    /** Entries take {@code sendMillis} one after another, and then {@code syncMillis} concurrently. */
    @ParameterizedTest
    @CsvSource({"1, 5, 8", "1, 300, 8", "300, 5, 3", "600, 5, 2"})
    void fullEntriesOverlapASlowSyncButDoNotQueueOnASlowLink(int sendMillis, int syncMillis, int expectedCount) {
        assertThat(measureAppendCount(new AppendWindow(), sendMillis, syncMillis))
                .isEqualTo(expectedCount);
    }

    @Test
    @ExpectedToFail(
            value = "A partition cannot tell a slow fsync from a link that it shares with other partitions",
            withExceptions = AssertionError.class)
    void fullEntriesOverlapASyncOf700MillisecondsAfterASingleAppend() {
        var window = new AppendWindow();
        window.recordCommit(window.addAppend(), TimeUnit.MILLISECONDS.toNanos(701));

        assertThat(measureAppendCount(window, /* sendMillis= */ 1, /* syncMillis= */ 700))
                .isEqualTo(8);
    }

    private static int measureAppendCount(AppendWindow window, int sendMillis, int syncMillis) {
        Queue<Append> appends = new ArrayDeque<>();
        long nowMillis = 0;
        long linkIdleMillis = 0;
        int appendCount = 0;

        for (int commitCount = 0; commitCount < 100; commitCount++) {
            while (window.hasCapacity(/* isFullEntry= */ true)) {
                linkIdleMillis = Math.max(linkIdleMillis, nowMillis) + sendMillis;
                appends.add(new Append(window.addAppend(), nowMillis, linkIdleMillis + syncMillis));
            }
            appendCount = appends.size();
            Append oldest = appends.remove();
            nowMillis = oldest.commitMillis();
            window.recordCommit(
                    oldest.queuePosition(), TimeUnit.MILLISECONDS.toNanos(nowMillis - oldest.startMillis()));
        }
        return appendCount;
    }
}
