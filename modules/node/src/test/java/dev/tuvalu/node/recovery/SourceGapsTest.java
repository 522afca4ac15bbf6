package dev.tuvalu.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.proto.StoredBatch;
import org.junit.jupiter.api.Test;

class SourceGapsTest {
    private final SourceGaps gaps = new SourceGaps();

    @Test
    void reportsOnlyTheGapsThatSpanALostEntry() {
        addBatch("skipped", 50, 60);
        addBatch("interrupted", 0, 10);
        gaps.addLostEntry();
        addBatch("skipped", 60, 70);
        addBatch("skipped", 90, 95);
        addBatch("interrupted", 25, 30);
        addBatch("new", 0, 5);
        addBatch("two\nlines", 7, 9);

        assertThat(gaps.getFindings())
                .extracting(Finding::text)
                .containsExactly(
                        "POSSIBLY LOST: records of source \"interrupted\" from offset 10 to offset 24.",
                        "POSSIBLY LOST: records of source \"two\\nlines\" from an unknown offset to offset 6.");
    }

    private void addBatch(String name, long startOffset, long endOffset) {
        gaps.addBatch(StoredBatch.newBuilder()
                .setSource(SourceRange.newBuilder()
                        .setName(name)
                        .setStartOffset(startOffset)
                        .setEndOffset(endOffset))
                .build());
    }
}
