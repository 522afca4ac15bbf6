package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.ObjectiveKeys;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.SwipeClassifier;
import dev.tuvalu.core.data.SwipeKind;
import dev.tuvalu.core.proto.StoredBatch;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows labels from a request through the event log to a worker. */
class OutcomeEncoderTest {
    private static final String WATCH = "model.objectives = [watch, like], objectives.watch.max_value = 200";

    private final EventOutcomes outcomes = new EventOutcomes();

    @Test
    void everyRangeHasItsFractionsWeightsAndLateFlags() {
        Schema schema = Schema.fromConfig(parseConfig(WATCH));
        addEvent(50, 0.5f);
        outcomes.addWeight("like", 10);
        addEvent(1, 0f);
        outcomes.finishEvent(outcomes.addActionName("like"), 2);
        outcomes.addLateFlag(true);
        addEvent(900, 1f);
        StoredBatch stored = encodeBatch(schema);
        StoredBatch binary = StoredBatch.newBuilder(stored)
                .clearFractions()
                .clearObjectiveWeights()
                .clearLate()
                .build();
        List<String> expected = List.of(
                "0.25 0.5 2.0 false",
                "0.005 0.0 20.0 false",
                "- 1.0 2.0 false",
                "1.0 1.0 2.0 true",
                "1.0 1.0 2.0 false",
                "1.0 0.0 2.0 false",
                "- 1.0 2.0 false",
                "1.0 1.0 2.0 false",
                "0.25 0.5 2.0 false");
        var events = new EventBatch(schema);
        var copy = new EventLabels();

        for (int fromIndex = 0; fromIndex < expected.size(); fromIndex++) {
            for (int toIndex = expected.size(); toIndex > fromIndex; toIndex--) {
                events.clear();
                events.addRange(List.of(stored, binary, stored), fromIndex, toIndex);
                copy.copyFrom(events.getEventLabels());

                assertThat(IntStream.range(0, copy.getSize())
                                .mapToObj(event -> "%s %s %s %s"
                                        .formatted(
                                                copy.hasLabel(event, 0) ? copy.getLabel(event, 0) : "-",
                                                copy.getLabel(event, 1),
                                                copy.getWeight(event, 1),
                                                copy.isLate(event))))
                        .isEqualTo(expected.subList(fromIndex, toIndex));
            }
        }
    }

    @Test
    void binaryLabelsTakeOneByteAnEvent() {
        outcomes.addLabel("watch", 1);
        outcomes.addLabel("like", 0);
        outcomes.addWeight("like", 1);
        outcomes.addLateFlag(false);
        outcomes.finishEvent(outcomes.addActionName(EventOutcomes.NO_ACTION), 1);

        StoredBatch stored = encodeBatch(Schema.fromConfig(parseConfig("model.objectives = [watch, like]")));

        assertThat(stored.getAllFields().keySet())
                .extracting(field -> field.getName())
                .containsExactlyInAnyOrder("fingerprint_high", "fingerprint_low", "ids", "labels");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [watch, like] | skip_below = 3    | 2.9 | 0   | false | SKIP
            [watch, like] | skip_below = 3    | 3   | 0   | false | APPROVAL
            [watch, like] | skip_below = 3    | 1   | 1   | false | APPROVAL
            [watch, like] | skip_below = 3    | 1   | 0.2 | false | SKIP
            [watch, like] | skip_below = 3    | 1   | 0   | true  | NO_SWIPE
            [watch, like] | skip_below = 3    | 90  | 1   | true  | LATE_APPROVAL
            [watch, like] | skip_below = null | 0   |     | false | SKIP
            [watch, like] | skip_below = null | 0.1 |     | false | APPROVAL
            [like, watch] | skip_below = null | 25  | 0   | false | SKIP
            [like, watch] | skip_below = null | 100 | 0   | false | APPROVAL
            [like, watch] | skip_below = 20   | 25  | 0   | false | APPROVAL
            [like, watch] | skip_below = null | 25  |     | false | NO_SWIPE
            """)
    void classifiesASwipeByItsAmount(
            String objectives, String key, float watch, @Nullable Float like, boolean isLate, SwipeKind expectedKind) {
        outcomes.addLateFlag(isLate);
        addEvent(watch, like);
        Config config = parseConfig("%s, model.objectives = %s, objectives.watch.%s".formatted(WATCH, objectives, key));
        Schema schema = Schema.fromConfig(config);

        assertThat(new SwipeClassifier(schema, ObjectiveKeys.readSkipThresholds(config))
                        .classifyEvent(decodeLabels(schema), 0))
                .isEqualTo(expectedKind);
    }

    @ParameterizedTest
    @CsvSource({"90, 0, 0, APPROVAL", "0, 1, 1, APPROVAL", "0, 0, 1, WEAK_APPROVAL", "90, 0, 1, WEAK_APPROVAL"})
    void aPositiveLabelOfAnUnknownObjectiveIsAWeakApproval(
            float watch, float like, float hate, SwipeKind expectedKind) {
        outcomes.addLabel("hate", hate);
        addEvent(watch, like);
        Config config = parseConfig(WATCH + ", model.objectives = [watch, like, hate]");
        Schema schema = Schema.fromConfig(config);

        assertThat(new SwipeClassifier(schema, ObjectiveKeys.readSkipThresholds(config))
                        .classifyEvent(decodeLabels(schema), 0))
                .isEqualTo(expectedKind);
    }

    @Test
    void aPositiveActionTrainsNoAmountButIsASwipe() {
        Config config = parseConfig(WATCH);
        Schema schema = Schema.fromConfig(config);
        outcomes.finishEvent(outcomes.addActionName("finish"), 1);
        outcomes.finishEvent(outcomes.addActionName("skip"), 1);
        addEvent(5, null);
        var classifier = new SwipeClassifier(schema, ObjectiveKeys.readSkipThresholds(config));

        EventLabels labels = decodeLabels(schema);

        assertThat(List.of(labels.hasLabel(0, 0), labels.hasLabel(0, 1), labels.hasLabel(1, 0)))
                .containsExactly(false, false, true);
        assertThat(List.of(classifier.classifyEvent(labels, 0), classifier.classifyEvent(labels, 1)))
                .containsExactly(SwipeKind.APPROVAL, SwipeKind.SKIP);
    }

    private void addEvent(float watch, @Nullable Float like) {
        outcomes.addLabel("watch", watch);
        if (like != null) {
            outcomes.addLabel("like", like);
        }
        outcomes.finishEvent(outcomes.addActionName(EventOutcomes.NO_ACTION), 2);
    }

    private StoredBatch encodeBatch(Schema schema) {
        var clips = Column.newBuilder().setFeature("clip").addAllIds(Collections.nCopies(outcomes.getEventCount(), 1L));
        return BatchEncoder.encodeBatch(
                        schema,
                        outcomes.buildRequest()
                                .setBatchId("b")
                                .addColumns(clips)
                                .build())
                .getBatch();
    }

    private EventLabels decodeLabels(Schema schema) {
        var events = new EventBatch(schema);
        events.addAll(encodeBatch(schema));
        return events.getEventLabels();
    }

    private static Config parseConfig(String overrides) {
        return ConfigFactory.parseString("model.features = [clip], " + overrides)
                .withFallback(ConfigFactory.defaultReference());
    }
}
