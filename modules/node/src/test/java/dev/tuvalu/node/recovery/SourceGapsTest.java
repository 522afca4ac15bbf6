package dev.tuvalu.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.deduplication.FingerprintEditor.Outcome;
import dev.tuvalu.ingest.proto.PartitionHeader;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceGapsTest {
    private static final String STORED_GAP = new ReplayGap("replay/a", 0, 20, false).formatName(4, Set.of());

    private final SourceGaps gaps = new SourceGaps();

    @Test
    void reportsOnlyTheGapsThatSpanALostEntry() {
        gaps.addUnknownEntry(Outcome.INTACT);
        addBatch("skipped", 50, 60);
        addBatch("interrupted", 0, 10);
        gaps.addUnknownEntry(Outcome.UNTRAINED);
        addBatch("skipped", 60, 70);
        addBatch("skipped", 90, 95);
        addBatch("interrupted", 25, 30);
        addBatch("new", 0, 5);
        addBatch("two\nlines", 7, 9);

        assertThat(gaps.listFindings())
                .extracting(Finding::text)
                .containsExactly(
                        "POSSIBLY LOST: records of source \"interrupted\" from offset 10 to offset 24.",
                        "POSSIBLY LOST: records of source \"two\\nlines\" from an unknown offset to offset 6.");
    }

    @Test
    void gapIsCertainOnlyIfNoShardHasTrainedAnUnknownEntryInIt() {
        addBatch("replay/a", 0, 10);
        addBatch("kafka/a", 0, 10);
        gaps.addUnknownEntry(Outcome.UNCERTAIN);
        addBatch("replay/b", 0, 10);
        gaps.addUnknownEntry(Outcome.UNTRAINED);
        List.of("replay/a", "replay/b", "kafka/a").forEach(name -> addBatch(name, 30, 40));

        assertThat(gaps.listNewReplayGaps(createHeader("other", 0)))
                .containsExactly(new ReplayGap("replay/a", 10, 30, true), new ReplayGap("replay/b", 10, 30, false));
    }

    @Test
    void storesTheGapOfAKafkaPartition() {
        String name = "kafka/topic-id/0/feed";
        addBatch(name, 0, 10);
        addBatch(name, 10, 20, Outcome.UNTRAINED);
        addBatch(name, 20, 30);

        assertThat(gaps.listNewReplayGaps(createHeader("other", 0)))
                .containsExactly(new ReplayGap(name, 10, 20, false));
    }

    @Test
    void rememberedBatchesDivideAGapAndALostEndIsNone() {
        addBatch("replay/a", 0, 10, Outcome.UNCERTAIN);
        addBatch("replay/a", 10, 20, Outcome.UNTRAINED);
        addBatch("replay/a", 20, 30, Outcome.UNTRAINED);
        addBatch("replay/a", 30, 40);
        addBatch("replay/a", 40, 50, Outcome.UNTRAINED);

        assertThat(gaps.listNewReplayGaps(createHeader("other", 0)))
                .containsExactly(new ReplayGap("replay/a", 0, 10, true), new ReplayGap("replay/a", 10, 30, false));
    }

    @Test
    void onlyAHeaderBeforeTheLossSuppliesTheStartOfAGap() {
        gaps.addUnknownEntry(Outcome.INTACT);
        gaps.addHeader(createHeader("replay/a", 10));
        gaps.addUnknownEntry(Outcome.UNTRAINED);
        gaps.addHeader(createHeader("replay/a", 30));
        addBatch("replay/a", 30, 40);

        assertThat(gaps.listNewReplayGaps(createHeader("other", 0)))
                .containsExactly(new ReplayGap("replay/a", 10, 30, false));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5})
    void omitsTheGapOfAnEarlierRepair(long gapOffset) {
        gaps.addUnknownEntry(Outcome.UNTRAINED);
        addBatch("replay/a", 30, 40);
        if (gapOffset > 0) {
            addBatch(STORED_GAP, 0, gapOffset);
        }

        assertThat(gaps.listNewReplayGaps(createHeader(STORED_GAP, gapOffset)))
                .containsExactly(new ReplayGap("replay/a", 20, 30, false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsOffsetsThatAreLostAgainAfterTheirGapWasFinished(boolean isStartLogged) {
        if (isStartLogged) {
            addBatch(STORED_GAP, 0, 20);
        }
        gaps.addUnknownEntry(Outcome.UNTRAINED);
        addBatch("replay/a", 30, 40);

        assertThat(gaps.listNewReplayGaps(createHeader(STORED_GAP, isStartLogged ? 0 : 20)))
                .containsExactly(new ReplayGap("replay/a", 0, 30, false));
    }

    @Test
    void gapIsUncertainIfAnUnknownEntryMayHaveTrainedItsEvents() {
        gaps.addUnknownEntry(Outcome.UNTRAINED);
        addBatch("replay/a", 30, 40);
        gaps.addUnknownEntry(Outcome.UNTRAINED);

        assertThat(gaps.listNewReplayGaps(createHeader(STORED_GAP, 20)))
                .containsExactly(new ReplayGap("replay/a", 0, 20, true), new ReplayGap("replay/a", 20, 30, false));
    }

    @Test
    void omitsAGapThatARewindHasUndone() {
        gaps.addUnknownEntry(Outcome.UNTRAINED);
        addBatch("replay/a", 30, 40);
        var rewind = StoredBatch.newBuilder();
        rewind.getSourceUpdateBuilder().addSourcesBuilder().setName("replay/a");
        gaps.addBatch(rewind.build(), Outcome.INTACT);
        addBatch("replay/a", 0, 40);

        assertThat(gaps.listFindings()).isEmpty();
    }

    private static PartitionHeader createHeader(String sourceName, long offset) {
        return PartitionHeader.newBuilder()
                .addSourceOffsets(PartitionHeader.SourceOffset.newBuilder()
                        .setName(sourceName)
                        .setOffset(offset))
                .build();
    }

    private void addBatch(String name, long startOffset, long endOffset) {
        addBatch(name, startOffset, endOffset, Outcome.INTACT);
    }

    private void addBatch(String name, long startOffset, long endOffset, Outcome outcome) {
        gaps.addBatch(
                StoredBatch.newBuilder()
                        .setSource(SourceRange.newBuilder()
                                .setName(name)
                                .setStartOffset(startOffset)
                                .setEndOffset(endOffset))
                        .build(),
                outcome);
    }
}
