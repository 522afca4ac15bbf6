package dev.tuvalu.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.request.JsonEventDecoder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchEncoderTest {
    /** The expected labels are those of finish, like and share; a hyphen is an omitted one. */
    @ParameterizedTest
    @CsvSource({"finish, 1--", "like, -1-", "share, --1", "view, 1--", "skip, 000"})
    void convertsAnActionToLabels(String action, String expectedLabels) {
        Schema schema = Schema.fromConfig(ConfigFactory.parseString("model.objectives = [finish, like, share]")
                .withFallback(ConfigFactory.defaultReference()));
        var events = new EventBatch(schema);

        events.addAll(BatchEncoder.encodeBatch(
                schema,
                TestBatches.createBatch(1).toBuilder().setActionNames(0, action).build()));

        EventLabels labels = events.getEventLabels();
        assertThat(IntStream.range(0, 3)
                        .mapToObj(objective ->
                                labels.hasLabel(0, objective) ? String.valueOf(labels.getLabel(0, objective)) : "-")
                        .collect(Collectors.joining()))
                .isEqualTo(expectedLabels);
    }

    @Test
    void omitsTheEventsOfASkippedActionAndKeepsTheIdentity() {
        Schema schema = Schema.fromConfig(
                ConfigFactory.parseString("model.objectives = [finish, like], features.author { max_ids = 3 }")
                        .withFallback(ConfigFactory.defaultReference()));
        String skipped = "'author': [1, 2], 'action': 'like', 'weight': 2";
        String labeled = "'author': [3], 'labels': {'like': 0}, 'weight': 3";
        String retained = "'author': [4, 5, 6], 'action': 'finish'";
        SendEventsRequest original = decodeEvents(schema, skipped, labeled, skipped, retained, skipped);

        StoredBatch batch = BatchEncoder.encodeBatch(
                schema, original.toBuilder().addSkippedActions("like").build());

        StoredBatch unfiltered = BatchEncoder.encodeBatch(schema, original);
        assertThat(batch)
                .isEqualTo(BatchEncoder.encodeBatch(schema, decodeEvents(schema, labeled, retained)).toBuilder()
                        .setFingerprintHigh(unfiltered.getFingerprintHigh())
                        .setFingerprintLow(unfiltered.getFingerprintLow())
                        .setRoutingHashHigh(unfiltered.getRoutingHashHigh())
                        .setRoutingHashLow(unfiltered.getRoutingHashLow())
                        .build());
    }

    private static SendEventsRequest decodeEvents(Schema schema, String... eventFields) {
        JsonEventDecoder.Result result = new JsonEventDecoder(
                        schema.buildTopology().build())
                .decodeEvents(Stream.of(eventFields)
                        .map(fields -> ("{'user': 7, 'clip': 8, 'category': 9, " + fields + "}")
                                .replace('\'', '"')
                                .getBytes(UTF_8))
                        .toList());
        assertThat(result.errors()).isEmpty();
        return result.events();
    }
}
