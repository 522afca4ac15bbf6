package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.Schema;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
                        TestBatches.createBatch(1).toBuilder()
                                .setActionNames(0, action)
                                .build())
                .getBatch());

        EventLabels labels = events.getEventLabels();
        assertThat(IntStream.range(0, 3)
                        .mapToObj(objective -> labels.hasLabel(0, objective)
                                ? String.valueOf((int) labels.getLabel(0, objective))
                                : "-")
                        .collect(Collectors.joining()))
                .isEqualTo(expectedLabels);
    }
}
