package dev.tuvalu.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.LabelColumn;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FingerprintTest {
    private static final Column USERS = createColumn("user", 1, 0);
    private static final Column CLIPS = createColumn("clip", 2, -1);

    /** The expected values come from a separate implementation of the specification. Stored logs depend on them. */
    @Test
    void matchesTheStoredDefinition() {
        assertThat(Fingerprint.compute(createBatch().build()))
                .isEqualTo(new Fingerprint(0x42e59183fea63827L, 0x134fb55afbbf53baL));
        RoutingHash routingHash = RoutingHash.compute(createBatch().build());
        assertThat(routingHash).isEqualTo(new RoutingHash(0x925385974acf7ac8L, 0x5b77f5e14a4bd8f8L));
        assertThat(routingHash.selectPartition(13)).isEqualTo(0);
    }

    @Test
    void ignoresEncodingChoicesAndPreviousToken() {
        var reencoded = createBatch()
                .clearColumns()
                .addAllColumns(List.of(CLIPS, USERS))
                .clearActionNames()
                .addAllActionNames(List.of("view", "like", "skip"))
                .setActions(ByteString.copyFrom(new byte[] {2, 1}))
                .setPreviousToken(Token.of(0, 1).encode());
        assertThat(Fingerprint.compute(reencoded.build()))
                .isEqualTo(Fingerprint.compute(createBatch().build()));
        assertThat(RoutingHash.compute(reencoded.build()))
                .isEqualTo(RoutingHash.compute(createBatch().build()));
    }

    @Test
    void distinguishesBatchIdsAndEvents() {
        assertThat(Stream.of(
                                createBatch(),
                                createBatch().setBatchId("7f3d"),
                                createBatch().setColumns(0, createColumn("user", 0, 1)),
                                createBatch()
                                        .setColumns(0, createColumn("user", 2, -1))
                                        .setColumns(1, createColumn("clip", 1, 0)),
                                createBatch().setActionNames(1, "share"),
                                createBatch().setActions(ByteString.copyFrom(new byte[] {1, 0})))
                        .map(batch -> Fingerprint.compute(batch.build())))
                .doesNotHaveDuplicates();
    }

    /** The expected values come from a separate implementation too. */
    @Test
    void matchesTheStoredDefinitionOfStringsListsLabelsAndWeights() {
        assertThat(StringIds.hashId("zoë")).isEqualTo(0xa57f848686b85227L);
        assertThat(Fingerprint.compute(createLabeledBatch().build()))
                .isEqualTo(new Fingerprint(0xe29097719ab8c457L, 0xc44e26231e98bdbdL));
    }

    @Test
    void distinguishesListBoundariesLabelsWeightsAndSkipFlags() {
        SendEventsRequest.Builder otherBoundaries = createLabeledBatch();
        otherBoundaries.getColumnsBuilder(0).setIdCounts(0, 1).setIdCounts(1, 0);

        assertThat(Stream.of(
                                createLabeledBatch(),
                                otherBoundaries,
                                createLabeledBatch().clearWeights(),
                                createLabeledBatch().setSkips(ByteString.copyFrom(new byte[] {0, 2})),
                                createLabeledBatch().setSkips(ByteString.copyFrom(new byte[] {1, 2})),
                                createLabeledBatch().setLabels(0, createLabels("like", 0, 1)),
                                createLabeledBatch().setLabels(0, createLabels("finish", 1, 0)))
                        .map(batch -> Fingerprint.compute(batch.build())))
                .doesNotHaveDuplicates();
    }

    /** The expected value comes from a separate implementation too. */
    @Test
    void matchesTheStoredDefinitionOfFractionsObjectiveWeightsAndLateFlags() {
        SendEventsRequest.Builder batch =
                createFractionalBatch(1, 0.25f).setLate(ByteString.copyFrom(new byte[] {0, 1}));
        batch.getLabelsBuilder(0).addWeights(10).addWeights(1);

        assertThat(Fingerprint.compute(batch.build()))
                .isEqualTo(new Fingerprint(0x0df28041371df79dL, 0xc5a95763ff0c2475L));
    }

    @Test
    void distinguishesFractionsObjectiveWeightsAndLateFlags() {
        SendEventsRequest.Builder weighted = createLabeledBatch();
        weighted.getLabelsBuilder(0).addWeights(1).addWeights(2);

        assertThat(Stream.of(
                                createLabeledBatch(),
                                weighted,
                                createLabeledBatch().setLate(ByteString.copyFrom(new byte[] {0, 1})),
                                createLabeledBatch().setLate(ByteString.copyFrom(new byte[] {1, 0})),
                                createFractionalBatch(1, 0.25f),
                                createFractionalBatch(0.25f, 1),
                                createFractionalBatch(1, 0.5f))
                        .map(batch -> Fingerprint.compute(batch.build())))
                .doesNotHaveDuplicates();
    }

    @Test
    void ignoresTheEncodingOfLabels() {
        SendEventsRequest.Builder binaryNumbers =
                createFractionalBatch(1, -0f).setLate(ByteString.copyFrom(new byte[2]));
        binaryNumbers.getLabelsBuilder(0).addWeights(1).addWeights(1);
        SendEventsRequest.Builder unusedNumber = createFractionalBatch(7, 0.25f);
        unusedNumber.getLabelsBuilder(0).setValues(ByteString.copyFrom(new byte[] {1, 3}));

        assertThat(Fingerprint.compute(binaryNumbers.build()))
                .isEqualTo(Fingerprint.compute(createLabeledBatch().build()));
        assertThat(Fingerprint.compute(unusedNumber.build()))
                .isEqualTo(Fingerprint.compute(createFractionalBatch(1, 0.25f).build()));
    }

    private static SendEventsRequest.Builder createFractionalBatch(float first, float second) {
        return createLabeledBatch()
                .setLabels(
                        0,
                        LabelColumn.newBuilder()
                                .setObjective("like")
                                .addNumbers(first)
                                .addNumbers(second));
    }

    @Test
    void ignoresExplicitDefaults() {
        SendEventsRequest explicit = createBatch()
                .setColumns(0, USERS.toBuilder().addIdCounts(1).addIdCounts(1))
                .addColumns(
                        Column.newBuilder().setFeature("tags").addIdCounts(0).addIdCounts(0))
                .addLabels(createLabels("like", 2, 2))
                .setSkips(ByteString.copyFrom(new byte[] {2, 2}))
                .addWeights(1)
                .addWeights(1)
                .build();

        assertThat(Fingerprint.compute(explicit))
                .isEqualTo(Fingerprint.compute(createBatch().build()));
        assertThat(RoutingHash.compute(explicit))
                .isEqualTo(RoutingHash.compute(createBatch().build()));
    }

    private static SendEventsRequest.Builder createLabeledBatch() {
        return SendEventsRequest.newBuilder()
                .setBatchId("7f3c")
                .addColumns(Column.newBuilder()
                        .setFeature("tags")
                        .addStringIds("zoë")
                        .addIdCounts(0)
                        .addIdCounts(1))
                .addLabels(createLabels("like", 1, 0))
                .addWeights(1)
                .addWeights(2.5f);
    }

    private static LabelColumn createLabels(String objective, int first, int second) {
        return LabelColumn.newBuilder()
                .setObjective(objective)
                .setValues(ByteString.copyFrom(new byte[] {(byte) first, (byte) second}))
                .build();
    }

    private static SendEventsRequest.Builder createBatch() {
        return SendEventsRequest.newBuilder()
                .setBatchId("7f3c")
                .addAllColumns(List.of(USERS, CLIPS))
                .addAllActionNames(List.of("skip", "like"))
                .setActions(ByteString.copyFrom(new byte[] {0, 1}));
    }

    private static Column createColumn(String feature, long firstId, long secondId) {
        return Column.newBuilder()
                .setFeature(feature)
                .addIds(firstId)
                .addIds(secondId)
                .build();
    }
}
