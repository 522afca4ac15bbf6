package dev.tuvalu.frontend;

import static dev.tuvalu.frontend.ServerFixture.assertError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Fingerprint;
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

/** Fractional labels, amounts, weights per objective and late events, over both protocols. */
class LabelRequestsTest {
    @AutoClose
    private static ServerFixture fixture;

    @BeforeAll
    static void startServer(@TempDir Path directory) {
        fixture = new ServerFixture(
                directory,
                Map.of(
                        "model.features",
                        List.of("clip"),
                        "model.objectives",
                        List.of("watch", "like"),
                        "objectives.watch.max_value",
                        300));
    }

    @Test
    void jsonAndTheClientBuildTheSameBatch() throws Exception {
        fixture.postJson("/v1/events", """
                {'batch_id': 'b', 'events': [
                  {'clip': 1, 'action': 'skip', 'weights': {'watch': 2}, 'late': false},
                  {'clip': 1, 'labels': {'watch': 412.5, 'like': 0.25}, 'weights': {'like': 10, 'watch': null}},
                  {'clip': 1, 'labels': {'like': true}, 'late': true}]}""");
        var jsonBatch = (SendEventsRequest) fixture.node.requests.getLast();
        fixture.grpc.sendEvents(createBatch().build()).join();

        assertThat(jsonBatch.getLabels(0).getNumbersList()).containsExactly(0f, 412.5f, 0f);
        assertThat(jsonBatch.getLabels(1).getWeightsList()).containsExactly(1f, 10f, 1f);
        assertThat(jsonBatch.getLate().toByteArray()).containsExactly(0, 0, 1);
        assertThat(Fingerprint.compute(jsonBatch))
                .isEqualTo(Fingerprint.compute(createBatch().build()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'labels': {'watch': -1} | events[0].labels.watch: is -1; expected a finite amount of at least 0
            'labels': {'watch': 1e999} | events[0].labels.watch: is 1e999
            'labels': {'watch': 'NaN'} | events[0].labels.watch: is
            'labels': {'like': 2} | events[0].labels.like: is 2; expected false, true or a number from 0 to 1, because objectives.like.max_value
            'labels': {'like': 1}, 'weights': {'like': 0} | events[0].weights.like: is 0
            'labels': {'like': 1}, 'weights': {'share': 2} | events[0].weights.share: unknown field
            'labels': {'like': 1}, 'weights': {'like': 1e6}, 'weight': 2 | events[0].weights.like: times the weight 2.0 is 2000000.0
            'labels': {'like': 1}, 'late': 'yes' | events[0].late: is
            'late': true | events[0]: is late and has no label
            'late': true, 'labels': {'like': null} | events[0]: is late and has no label
            'late': true, 'action': 'like' | events[0]: is late and has no label
            """)
    void refusesInvalidJsonEventByName(String fields, String expectedMessage) throws Exception {
        assertError(
                fixture.postJson("/v1/events", "{'batch_id': 'b', 'events': [{'clip': 1, " + fields + "}]}"),
                400,
                "INVALID_ARGUMENT",
                expectedMessage);
    }

    @Test
    void refusesInvalidGrpcBatchByName() {
        assertRefused(batch -> batch.getLabelsBuilder(0).setNumbers(1, Float.NaN), "events[1].labels.watch: is NaN");
        assertRefused(
                batch -> batch.getLabelsBuilder(0).setNumbers(1, Float.POSITIVE_INFINITY),
                "events[1].labels.watch: is Infinity");
        assertRefused(batch -> batch.getLabelsBuilder(0).setNumbers(1, -1), "events[1].labels.watch: is -1.0");
        assertRefused(batch -> batch.getLabelsBuilder(1).setNumbers(1, 1.5f), "events[1].labels.like: is 1.5");
        assertRefused(batch -> batch.getLabelsBuilder(0).addNumbers(1), "labels.watch.numbers: has 4 values");
        assertRefused(batch -> batch.getLabelsBuilder(0).clearNumbers(), "events[1].labels.watch: is 3");
        assertRefused(batch -> batch.getLabelsBuilder(0).clearValues(), "events[0]: has both");
        assertRefused(batch -> batch.getLabelsBuilder(1).setWeights(2, Float.NaN), "events[2].weights.like: is NaN");
        assertRefused(batch -> batch.addAllWeights(List.of(1f, 1e6f, 1f)), "events[1].weights.like: times the weight");
        assertRefused(batch -> batch.getLabelsBuilder(1).addWeights(1), "labels.like.weights: has 4 values");
        assertRefused(
                batch -> batch.setLate(ByteString.copyFrom(new byte[] {1, 0, 0})),
                "events[0]: is late and has no label");
        assertRefused(batch -> batch.setLate(ByteString.copyFrom(new byte[] {0, 2, 0})), "events[1].late: is 2");
        assertRefused(batch -> batch.setLate(ByteString.copyFrom(new byte[2])), "late: has 2 values");
    }

    @Test
    void theClientRefusesAnInvalidEvent() {
        var values = new FeatureValues().setIds("clip", 1);

        assertThatThrownBy(() -> new LabeledEvent(values, Map.of("watch", Double.NaN)))
                .hasMessageStartingWith("labels.watch is NaN");
        assertThatThrownBy(() -> new LabeledEvent(values, Map.of("watch", "1")))
                .hasMessageContaining("a Boolean or a Number");
        assertThatThrownBy(() -> new LabeledEvent(values, "like").withLate(true))
                .hasMessageContaining("expected labels");
        assertThatThrownBy(() -> new LabeledEvent(values, "like").withWeights(Map.of("like", 0)))
                .hasMessageStartingWith("weights.like is 0");
        assertThatThrownBy(() -> new LabeledEvent(values, "like")
                        .withWeights(Map.of("like", 1e-30))
                        .withWeight(1e-30f))
                .hasMessageStartingWith("weights.like times the weight");
    }

    private static void assertRefused(Consumer<SendEventsRequest.Builder> change, String expectedMessage) {
        SendEventsRequest.Builder batch = createBatch();
        change.accept(batch);
        assertThatThrownBy(() -> fixture.grpc.sendEvents(batch.build()).join()).hasMessageContaining(expectedMessage);
    }

    private static SendEventsRequest.Builder createBatch() {
        var values = new FeatureValues().setIds("clip", 1);
        return new EventBatchBuilder(List.of("clip"))
                        .addEvent(new LabeledEvent(values, "skip").withWeights(Map.of("watch", 2)))
                        .addEvent(new LabeledEvent(values, Map.of("watch", 412.5, "like", 0.25))
                                .withWeights(Map.of("like", 10)))
                        .addEvent(new LabeledEvent(values, Map.of("like", true)).withLate(true))
                        .build("b")
                        .toBuilder();
    }
}
