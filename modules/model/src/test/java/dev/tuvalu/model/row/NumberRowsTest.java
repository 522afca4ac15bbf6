package dev.tuvalu.model.row;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.NumericValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NumberRowsTest {
    @Test
    void aColumnLooksUpEachRowOnceAndNoneWithoutAShare() {
        var rowIds = new ArrayList<Long>();
        var rowIndexes = new RowIndexes(1, 0);
        long[] numbers = DoubleStream.of(9, 7, -0.5)
                .mapToLong(NumericValues::encodeNumber)
                .toArray();

        rowIndexes.addNumbers(0, numbers, new int[] {0, 1, 1, 2, 3}, 4, id -> {
            rowIds.add(id);
            return rowIds.size() - 1;
        });

        assertThat(rowIds).containsExactly(3L, 4L, 0L, 2001L);
        assertThat(Arrays.copyOf(rowIndexes.getIndexes(), rowIndexes.getSize())).containsExactly(0, 1, 0, 2, 3);
        assertThat(rowIndexes.getStart(0, 1)).isEqualTo(rowIndexes.getStart(0, 2));
        assertThat(IntStream.range(0, 5).mapToObj(offset -> rowIndexes.getNumberShare(0, offset)))
                .containsExactly(0.75f, 0.25f, 1f, 0.5f, 0.5f);
    }
}
