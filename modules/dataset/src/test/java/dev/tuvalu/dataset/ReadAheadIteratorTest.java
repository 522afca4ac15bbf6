package dev.tuvalu.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadIteratorTest {
    /** Four elements fill a chunk. */
    private static final int ELEMENT_BYTES = 256 << 10;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4, 5, 100})
    void returnsEveryElementInOrder(int elementCount) {
        List<Integer> expected = IntStream.range(0, elementCount).boxed().toList();

        try (var elements = new ReadAheadIterator<>(expected.iterator(), _ -> ELEMENT_BYTES)) {
            assertThat(elements).toIterable().containsExactlyElementsOf(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 4, 9})
    void throwsTheErrorOfTheSourceAfterTheEarlierElements(int failingIndex) {
        var error = new IllegalArgumentException("unreadable");
        var source = Iterators.transform(IntStream.range(0, 20).iterator(), index -> {
            if (index == failingIndex) {
                throw error;
            }
            return index;
        });
        var received = new ArrayList<Integer>();

        try (var elements = new ReadAheadIterator<>(source, _ -> ELEMENT_BYTES)) {
            assertThatThrownBy(() -> elements.forEachRemaining(received::add)).isSameAs(error);
        }

        assertThat(received).hasSize(failingIndex);
    }

    @Test
    void readsOneChunkAhead() {
        var readCount = new AtomicInteger();
        var source = Iterators.transform(Stream.generate(() -> 0).iterator(), _ -> readCount.getAndIncrement());

        try (var elements = new ReadAheadIterator<>(source, _ -> ELEMENT_BYTES)) {
            assertThat(elements.next()).isZero();
        }

        assertThat(readCount).hasValue(8);
    }
}
