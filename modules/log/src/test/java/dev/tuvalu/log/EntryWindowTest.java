package dev.tuvalu.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class EntryWindowTest {

    private final EntryWindow<String> window = new EntryWindow<>(10, 3, String::length);

    @Test
    void evictsAtTheCountLimit() {
        List.of("a", "b", "c", "d").forEach(window::add);

        assertThat(window.readEntries(0, 100)).isEmpty();
        assertThat(window.readEntries(1, 100)).containsExactly("b", "c", "d");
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
    void resetDiscardsEntries() {
        window.add("a");

        window.reset(50);
        window.add("b");

        assertThat(window.getEndOffset()).isEqualTo(51);
        assertThat(window.readEntries(50, 100)).containsExactly("b");
    }
}
