package dev.tuvalu.frontend;

import static dev.tuvalu.frontend.ServerFixture.assertError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.FeatureValues;
import dev.tuvalu.client.LabeledEvent;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Optional features, lists, string IDs, labels and weights, over both protocols. */
class FeatureRequestsTest {
    @AutoClose
    private static ServerFixture fixture;

    @BeforeAll
    static void startServer(@TempDir Path directory) {
        fixture = new ServerFixture(
                directory,
                Map.of(
                        "model.features",
                        List.of("user", "author", "tags"),
                        "model.objectives",
                        List.of("finish", "like"),
                        "features.user.id_type",
                        "string",
                        "features.user.optional",
                        true,
                        "features.author.optional",
                        true,
                        "features.tags.max_ids",
                        2));
    }

    @Test
    void jsonAndTheClientBuildTheSameBatch() throws Exception {
        fixture.postJson("/v1/events", """
       {'batch_id': 'b', 'events': [
         {'user': 'zoë', 'author': null, 'tags': [4, '9'], 'labels': {'finish': 1, 'like': null}, 'weight': 2.5},
         {'author': 7, 'tags': [], 'action': 'skip'}]}""");
        var jsonBatch = (SendEventsRequest) fixture.node.requests.getLast();
        fixture.grpc.sendEvents(createBatch().build()).join();

        assertThat(jsonBatch.getColumns(2).getIdCountsList()).containsExactly(2, 0);
        assertThat(Fingerprint.compute(jsonBatch))
                .isEqualTo(Fingerprint.compute(createBatch().build()));
        assertThat(RoutingHash.compute(jsonBatch))
                .isEqualTo(RoutingHash.compute(createBatch().build()));
    }

    @Test
    void acceptsScoringRequestWithoutAnyId() throws Exception {
        assertThat(fixture.postJson("/v1/score", "{'candidates': [{'tags': []}, {'tags': []}]}")
                        .statusCode())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
     'action': 'skip' | events[0].tags: the field is required
     'tags': 4, 'action': 'skip' | events[0].tags: is 4; expected an array
     'tags': [1, 2, 3], 'action': 'skip' | events[0].tags: has more IDs than
     'tags': [null], 'action': 'skip' | events[0].tags[0]: is null
     'author': [1] | events[0].author: is an array
     'user': '' | events[0].user: has 0 bytes
     'user': '\\ud800' | events[0].user: has an unpaired surrogate
     'user': 1.5 | events[0].user: is 1.5; expected a string
     'tags': [], 'labels': {} | events[0]: has neither
     'tags': [], 'labels': {'like': 1}, 'action': 'skip' | events[0]: has both
     'tags': [], 'labels': {'like': 1}, 'action': '' | events[0].action
     'labels': {'share': 1} | events[0].labels.share: unknown field
     'labels': {'like': 1.5} | events[0].labels.like: is 1.5
     'weight': 0 | events[0].weight: is 0
     'weight': -1 | events[0].weight: is -1
     'weight': 1e999 | events[0].weight: is 1e999
     'weight': 1000001 | events[0].weight: is 1000001
     'weight': 'NaN' | events[0].weight: is
     'weight': NaN | events[0].weight: invalid JSON
     """)
    void refusesInvalidJsonEventByName(String fields, String expectedMessage) throws Exception {
        assertError(
                fixture.postJson("/v1/events", "{'batch_id': 'b', 'events': [{" + fields + "}]}"),
                400,
                "INVALID_ARGUMENT",
                expectedMessage);
    }

    @Test
    void checksRowIdsAgainstAFeatureThatFollowsThem() throws Exception {
        assertError(
                fixture.postJson("/v1/rows", "{'ids': [1, 'zoë'], 'feature': 'author'}"),
                400,
                "INVALID_ARGUMENT",
                "ids[1]: is 'zoë'");
        assertError(
                fixture.postJson("/v1/rows", "{'ids': ['" + "ë".repeat(129) + "'], 'feature': 'user'}"),
                400,
                "INVALID_ARGUMENT",
                "ids[0]: has 258 bytes");
    }

    @Test
    void deletesAStringIdByItsExportedHash() throws Exception {
        long hash = StringIds.hashId("zoë");
        String fields =
                "'batch_id': 'b', 'feature': 'user', 'id_hashes': ['%s']".formatted(Long.toUnsignedString(hash));

        assertThat(fixture.postJson("/v1/rows/delete", "{" + fields + "}").statusCode())
                .isEqualTo(200);

        assertThat(((DeleteRowsRequest) fixture.node.requests.getLast()).getIdsList())
                .containsExactly(hash);
        assertError(
                fixture.postJson("/v1/rows/delete", "{" + fields + ", 'ids': ['a']}"),
                400,
                "INVALID_ARGUMENT",
                "string_ids: feature 'user' has ids too");
    }

    @Test
    void refusesInconsistentGrpcBatchByName() {
        assertRefused(batch -> batch.getColumnsBuilder(2).setIdCounts(1, 1), "the sum of id_counts");
        assertRefused(
                batch -> batch.getColumnsBuilder(2).setIdCounts(0, 3).setIdCounts(1, -1),
                "id_counts[0] = 3; expected 0 to 2");
        assertRefused(batch -> batch.getColumnsBuilder(2).addIdCounts(0), "has 3 id_counts; expected 2");
        assertRefused(batch -> batch.removeColumns(2), "is missing");
        assertRefused(batch -> batch.getColumnsBuilder(1).clearIds().addStringIds("a"), "id_type = integer");
        assertRefused(batch -> batch.getColumnsBuilder(0).addIds(1), "ids too");
        assertRefused(
                batch -> batch.getColumnsBuilder(0).setStringIds(0, "x".repeat(257)),
                "user.string_ids[0]: has 257 bytes");
        assertRefused(batch -> batch.getLabelsBuilder(0).setObjective("share"), "not one of model.objectives");
        assertRefused(batch -> batch.addLabels(batch.getLabels(0)), "is repeated");
        assertRefused(
                batch -> batch.getLabelsBuilder(0).setValues(ByteString.copyFrom(new byte[] {3, 2})),
                "events[0].labels.finish: is 3");
        assertRefused(batch -> batch.getLabelsBuilder(0).clearValues(), "labels.finish: has 0 values");
        assertRefused(SendEventsRequest.Builder::clearActions, "events[1]: has neither");
        assertRefused(batch -> batch.setWeights(1, Float.NaN), "events[1].weight: is NaN");
        assertRefused(batch -> batch.addWeights(1), "weights: has 3 values");
    }

    private static void assertRefused(Consumer<SendEventsRequest.Builder> change, String expectedMessage) {
        SendEventsRequest.Builder batch = createBatch();
        change.accept(batch);
        assertThatThrownBy(() -> fixture.grpc.sendEvents(batch.build()).join()).hasMessageContaining(expectedMessage);
    }

    private static SendEventsRequest.Builder createBatch() {
        return new EventBatchBuilder(List.of("user", "author", "tags"))
                        .addEvent(new LabeledEvent(
                                        new FeatureValues()
                                                .setStringIds("user", "zoë")
                                                .setIds("tags", 4, 9),
                                        Map.of("finish", true))
                                .withWeight(2.5f))
                        .addEvent(new LabeledEvent(new FeatureValues().setIds("author", 7), "skip"))
                        .build("b")
                        .toBuilder();
    }
}
