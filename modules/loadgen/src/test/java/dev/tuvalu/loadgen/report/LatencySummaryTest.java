package dev.tuvalu.loadgen.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tuvalu.api.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencySummaryTest {
    private static final long SECOND = 1_000_000_000L;
    private static final long MILLISECOND = 1_000_000L;

    private final LatencyRecorder first = new LatencyRecorder(new TimedInterval(0, 30));
    private final LatencyRecorder second = new LatencyRecorder(new TimedInterval(0, 30));

    @Test
    void findsWorstWindowAcrossGenerators() {
        for (long due = 0; due < 30 * SECOND; due += 10 * MILLISECOND) {
            first.recordSuccess(due, due + 2 * MILLISECOND);
        }
        // Only the window from second 7 holds both bursts, and one burst is under 1% of a window.
        for (int index = 0; index < 8; index++) {
            second.recordSuccess(7 * SECOND, 7 * SECOND + 80 * MILLISECOND);
            second.recordSuccess(16 * SECOND, 16 * SECOND + 80 * MILLISECOND);
        }

        LatencySummary summary = mergeRecorders();

        assertThat(summary.overall().p99()).isCloseTo(2, withinPercentage(1));
        assertThat(summary.worstWindow().second()).isEqualTo(7);
        assertThat(summary.worstWindow().percentiles().p99()).isCloseTo(80, withinPercentage(1));
    }

    @Test
    void countsFailuresAsInfiniteAndIgnoresWarmup() {
        first.recordFailure(-1, LatencyRecorder.NOT_SENT);
        first.recordSuccess(0, MILLISECOND);
        second.recordFailure(SECOND, LatencyRecorder.NOT_SENT);
        second.getAttemptCounter(SECOND).recordFailedAttempt(ErrorCode.OVERLOADED);

        LatencySummary summary = mergeRecorders();

        assertThat(summary.overall().errors()).isEqualTo(1);
        assertThat(summary.refusals()).isEqualTo(1);
        assertThat(summary.overall().p99()).isInfinite();
        assertThat(summary.perSecond().get(0).percentiles().max()).isFinite();
        assertThat(summary.perSecond().get(2).percentiles().max()).isNull();
    }

    @Test
    void findsTheWorstWindowOfTheSuccessesWhenEveryWindowHasErrors() {
        for (long due = 0; due < 30 * SECOND; due += SECOND) {
            first.recordFailure(due, ErrorCode.OVERLOADED.name());
            first.recordSuccess(due, due + (due == 29 * SECOND ? 80 : 2) * MILLISECOND);
        }

        LatencySummary.Window window = mergeRecorders().worstSuccessWindow();

        assertThat(window.second()).isEqualTo(20);
        assertThat(window.percentiles().successP99()).isCloseTo(80, withinPercentage(1));
    }

    private LatencySummary mergeRecorders() {
        return LatencySummary.mergeSeries(List.of(first.createSeries(), second.createSeries()));
    }
}
