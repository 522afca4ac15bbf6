package dev.tuvalu.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.table.ReadViewPublisher.ReadView;
import dev.tuvalu.table.memory.RowFormat;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UndoIndexTest {
    private static final int CAPACITY = 1 << 14;
    private static final int KEY_COUNT = 3000;

    /** The steps wrap around the ring and outgrow the index's slots. Two features have the same IDs. */
    @Test
    void findsTheOldestEntryOfEachKeyWhileStepsProgress() {
        var log = new UndoLog(RowFormat.createFormat(16, /* hasOptimizerState= */ false), CAPACITY);
        var index = new UndoIndex();
        var random = new SplittableRandom(1);
        for (int step = 0; step < 20; step++) {
            var view = new ReadView(step, log, log.getEndSequence());
            Map<Integer, Long> expectedSequences = new HashMap<>();
            for (int read = 0; read < 4; read++) {
                for (int count = random.nextInt((CAPACITY / 4) >> (step % 10)); count > 0; count--) {
                    int key = random.nextInt(KEY_COUNT);
                    expectedSequences.putIfAbsent(key, log.getEndSequence());
                    log.appendEntry(key % 2, key / 2, RowFormat.ABSENT_ROW);
                }

                index.addEntries(view, log.getEndSequence());

                for (int key = 0; key < KEY_COUNT; key++) {
                    assertThat(index.findOldestEntry(view, key % 2, key / 2))
                            .isEqualTo(expectedSequences.getOrDefault(key, UndoIndex.NO_ENTRY));
                }
            }
        }
    }
}
