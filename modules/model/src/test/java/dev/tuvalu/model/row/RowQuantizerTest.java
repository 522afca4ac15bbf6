package dev.tuvalu.model.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.TestModel;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowQuantizerTest {
    private static final int ROW_COUNT = 320;

    @ParameterizedTest
    @ValueSource(ints = {4, 15, 16, 37})
    void blocksKeepEightBitsAndOtherWeightsAreExact(int dimension) {
        Schema schema = TestModel.parseConfig("model.objectives = [finish, like], model.dimension = " + dimension)
                .schema();
        var quantizer = new RowQuantizer(schema);
        var random = new Random(1);
        var rows = new RowBatch(schema);
        var decoded = new RowBatch(schema);
        rows.reserveRows(ROW_COUNT);
        decoded.reserveRows(ROW_COUNT);
        var encoded = new byte[1 + quantizer.getRowBytes()];

        for (int row = 0; row < ROW_COUNT; row++) {
            int limit = 1 << (row % Short.SIZE);
            int offset = row * rows.getRowLength();
            for (int column = 0; column < rows.getRowLength(); column++) {
                rows.getWeights()[offset + column] =
                        (short) Math.clamp(random.nextInt(-2 * limit, 2 * limit), -limit, limit - 1);
            }
            quantizer.encodeRow(rows, row, encoded, 1);
            quantizer.decodeRow(encoded, 1, decoded, row);
            for (int column = 0; column < rows.getRowLength(); column++) {
                int maxError = column < dimension / 16 * 16 ? limit / 256 : 0;
                assertThat((int) decoded.getWeights()[offset + column])
                        .isCloseTo(rows.getWeights()[offset + column], within(maxError));
            }
        }

        quantizer.quantizeRows(rows, ROW_COUNT);
        assertThat(rows.getWeights()).isEqualTo(decoded.getWeights());
    }
}
