package dev.tuvalu.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EntryWindowTest {
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);

    private final LogFixture fixture = new LogFixture();
    private final EntryWindow<String> window =
            new EntryWindow<>(fixture.startNode().loop(), 10, 3, String::length);

    @Test
    void evictsAtTheCountLimit() {
        List.of("a", "b", "c", "d").forEach(window::add);

        assertThat(window.readEntries(0, 100)).isEmpty();
        assertThat(window.readEntries(1, 100)).containsExactly("b", "c", "d");
        assertThat(fixture.awaitFailure(window.awaitEntries(0, 100, MAX_WAIT)))
                .isInstanceOf(LogTruncatedException.class);
    }

    @Test
    void evictsAtTheByteLimitButKeepsTheNewestEntry() {
        List.of("aaaa", "bbbb", "cccc").forEach(window::add);
        assertThat(window.getStartOffset()).isEqualTo(1);

        window.add("larger than the window");
        assertThat(window.getStartOffset()).isEqualTo(3);
        assertThat(window.readEntries(3, 1)).containsExactly("larger than the window");
    }

    @Test
    void limitsReadsToMaxBytes() {
        List.of("aa", "bb", "cc").forEach(window::add);

        assertThat(window.readEntries(0, 5)).containsExactly("aa", "bb");
    }

    @Test
    void completesEachPollWhenItsOffsetIsAdded() {
        var firstPoll = window.awaitEntries(0, 100, MAX_WAIT);
        var secondPoll = window.awaitEntries(1, 100, MAX_WAIT);

        window.add("a");
        assertThat(firstPoll).isCompletedWithValue(List.of("a"));
        assertThat(secondPoll).isNotDone();
        window.add("b");
        assertThat(secondPoll).isCompletedWithValue(List.of("b"));
    }

    @Test
    void returnsNoEntriesAfterMaxWait() {
        var poll = window.awaitEntries(0, 100, MAX_WAIT);

        fixture.simulator.runFor(MAX_WAIT.minusMillis(1));
        assertThat(poll).isNotDone();
        fixture.simulator.runFor(Duration.ofMillis(2));
        assertThat(poll).isCompletedWithValue(List.of());
    }

    @Test
    void resetDiscardsEntriesAndEndsPolls() {
        window.add("a");
        var poll = window.awaitEntries(1, 100, MAX_WAIT);

        window.reset(50);
        window.add("b");

        assertThat(poll).isCompletedWithValue(List.of());
        assertThat(window.getEndOffset()).isEqualTo(51);
        assertThat(window.readEntries(50, 100)).containsExactly("b");
    }
}
