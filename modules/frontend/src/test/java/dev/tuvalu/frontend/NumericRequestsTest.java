package dev.tuvalu.frontend;

import static dev.tuvalu.frontend.ServerFixture.assertError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.FeatureValues;
import dev.tuvalu.client.LabeledEvent;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Numeric features over both protocols. */
class NumericRequestsTest {
    private static final List<String> FEATURES = List.of("position", "clip", "duration");

    @AutoClose
    private static ServerFixture fixture;

    @BeforeAll
    static void startServer(@TempDir Path directory) {
        fixture = new ServerFixture(
                directory,
                Map.of(
                        "model.features", FEATURES,
                        "features.position.type", "number",
                        "features.position.side", "request",
                        "features.duration.type", "number",
                        "features.duration.optional", true));
    }

    @Test
    void jsonAndTheClientBuildTheSameBatch() throws Exception {
        fixture.postJson("/v1/events", """
                {'batch_id': 'b', 'events': [
                  {'position': 1e0, 'clip': 7, 'duration': null, 'action': 'skip'},
                  {'position': -0.0, 'clip': 8, 'duration': -2.5, 'action': 'skip'}]}""");
        var jsonBatch = (SendEventsRequest) fixture.node.requests.getLast();
        SendEventsRequest clientBatch = createBatch(-2.5).build();
        fixture.grpc.sendEvents(clientBatch).join();

        assertThat(jsonBatch.getColumns(2).getNumbersList()).containsExactly(-2.5);
        assertThat(Fingerprint.compute(jsonBatch)).isEqualTo(Fingerprint.compute(clientBatch));
        assertThat(RoutingHash.compute(jsonBatch)).isEqualTo(RoutingHash.compute(clientBatch));
    }

    @Test
    void batchesThatDifferInOneNumberHaveDifferentFingerprints() {
        assertThat(DoubleStream.of(0, 2.5, -2.5, Math.nextUp(2.5))
                        .mapToObj(duration ->
                                Fingerprint.compute(createBatch(duration).build())))
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1e999 | is 1e999; expected a finite number
            -1e999 | is -1e999; expected a finite number
            NaN | invalid JSON
            'NaN' | is 'NaN'; expected a finite number
            [1] | is an array; expected a finite number
            null | is null; expected a finite number
            """)
    void refusesAnInvalidJsonNumberByName(String value, String expectedProblem) throws Exception {
        assertError(
                fixture.postJson("/v1/events", "{'batch_id': 'b', 'events': [{'position': " + value + "}]}"),
                400,
                "INVALID_ARGUMENT",
                "events[0].position: " + expectedProblem);
        assertError(
                fixture.postJson("/v1/score", "{'position': " + value + ", 'candidates': [{'clip': 1}]}"),
                400,
                "INVALID_ARGUMENT",
                "position: " + expectedProblem);
    }

    @Test
    void refusesAnInvalidGrpcColumnByName() {
        assertRefused(batch -> batch.getColumnsBuilder(0).setNumbers(1, Double.NaN), "position.numbers[1]: is NaN");
        assertRefused(
                batch -> batch.getColumnsBuilder(2).setNumbers(0, Double.NEGATIVE_INFINITY),
                "duration.numbers[0]: is -Infinity");
        assertRefused(batch -> batch.getColumnsBuilder(0).addNumbers(1), "has 3 numbers; expected 2");
        assertRefused(batch -> batch.getColumnsBuilder(2).clearNumbers().addIds(1), "has type = number");
        assertRefused(batch -> batch.getColumnsBuilder(1).addNumbers(1), "has type = id");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> createBatch(Double.NaN))
                .withMessage("duration is NaN; expected a finite number");
    }

    private static void assertRefused(Consumer<SendEventsRequest.Builder> change, String expectedMessage) {
        SendEventsRequest.Builder batch = createBatch(1);
        change.accept(batch);
        assertThatThrownBy(() -> fixture.grpc.sendEvents(batch.build()).join()).hasMessageContaining(expectedMessage);
    }

    private static SendEventsRequest.Builder createBatch(double duration) {
        FeatureValues first = new FeatureValues().setNumber("position", 1).setIds("clip", 7);
        FeatureValues second =
                new FeatureValues().setNumber("position", 0).setIds("clip", 8).setNumber("duration", duration);
        return new EventBatchBuilder(FEATURES)
                        .addEvent(new LabeledEvent(first, "skip"))
                        .addEvent(new LabeledEvent(second, "skip"))
                        .build("b")
                        .toBuilder();
    }
}
