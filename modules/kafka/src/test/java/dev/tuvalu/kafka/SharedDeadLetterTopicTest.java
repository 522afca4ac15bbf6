package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.kafka.UncertainDeadLetters.Cause;
import dev.tuvalu.kafka.UncertainDeadLetters.Decision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Several clusters consume the topic "events", with the default dead-letter topic. Each record's user is its offset. */
class SharedDeadLetterTopicTest {
    private static final Topology TOPOLOGY =
            Schema.fromConfig(ConfigFactory.load()).buildTopology().build();

    private static final String SOURCE_NAME = "kafka/events/0/feed";
    private static final int LONG_RUN_RECORD_COUNT = DeadLetterIndex.LISTED_ID_COUNT + 1500;

    private final Map<String, List<ConsumerRecord<byte[], byte[]>>> topics = new HashMap<>();
    private final Cluster first = new Cluster("first", "1");

    /** The other cluster's dead letters come first, and are more than the index lists. */
    @ParameterizedTest
    @CsvSource({"second, other", "second, feed", "first, other", "first, feed"})
    void eachClusterTrainsEachRecordOnce(String secondId, String secondGroup) {
        var second = new Cluster(secondId, "2");
        produceEvents("like", 10);
        produceEvents("share", 10);
        produceEvents("skip", DeadLetterIndex.LISTED_ID_COUNT + 500);

        second.consumeTopic("events", secondGroup, "share", "skip");
        first.consumeTopic("events", "feed", "like", "share");
        first.consumeTopic("events.invalid", "retry");
        second.consumeTopic("events.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
        assertEachRecordIsTrainedOnce(second);
        assertThat(second.metrics.getCounts().foreignCount()).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"restored, 1", "first, 2"})
    void restoredOrCopiedClusterTrainsOnlyTheEarlierDeadLettersOfItsOriginal(String clusterId, String incarnation) {
        produceEvents("like", 10);
        first.consumeTopic("events", "feed", "like");
        var copy = new Cluster(clusterId, incarnation);
        copy.sources.putAll(first.sources);
        produceEvents("like", 10);
        first.consumeTopic("events", "feed", "like");
        copy.consumeTopic("events", "feed");
        produceEvents("like", 10);
        first.consumeTopic("events", "feed", "like");

        copy.consumeTopic("events.invalid", "retry");
        copy.consumeTopic("events", "feed");

        assertEachRecordIsTrainedOnce(copy);
    }

    /** The consumer of the dead letters is first ahead of the rewound one, and then behind it. A restore keeps the state. */
    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void trainsEachRecordOnceAfterARewindOfTheOriginal(boolean keepsState, boolean isStillInvalid) {
        String name = "kafka/events/0/feed";
        produceEvents("skip", 1);
        first.consumeTopic("events", "feed");
        Source.Builder rewound = first.sources.get(name).toBuilder().setIsStateUpdated(keepsState);
        produceEvents("like", DeadLetterIndex.LISTED_ID_COUNT + 1000);
        first.consumeTopic("events", "feed", "like");
        first.sources.put(name, (keepsState ? rewound : rewound.clearState()).build());

        first.consumeUntilOffset("events.invalid", "retry", 100);
        first.consumeTopic("events", "feed", isStillInvalid ? "like" : "share");
        first.consumeTopic("events.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void trainsDeadLettersOfMoreIncarnationsThanTheStateLists() {
        for (int index = 0; index < 2 * ConsumerStates.MAX_SPAN_COUNT; index++) {
            first.incarnation = new ClusterIncarnation("first", "restart-" + index, 2);
            produceEvents("like", 1);
            first.consumeTopic("events", "feed", "like");
        }

        first.consumeTopic("events.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    @ParameterizedTest
    @ValueSource(strings = {"feed", "retry"})
    void trainsTheDeadLettersOfARemovedSourceAfterADecision(String group) {
        produceEvents("like", 10);
        first.consumeTopic("events", "feed", "like");
        first.removeSources();

        first.consumeAfterDecision("events.invalid", group, Cause.UNLISTED, Decision.TRAIN);

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void selectsTheDeadLettersOfAnOlderReleaseByTheirGroup() {
        produceEvents("like", 10);
        produceEvents("skip", DeadLetterIndex.LISTED_ID_COUNT + 500);
        new Cluster("second", "1").consumeTopic("events", "other", "skip");
        first.consumeTopic("events", "feed", "like");
        for (ConsumerRecord<byte[], byte[]> deadLetter : getRecords("events.invalid")) {
            List.of("source", "cluster", "span", "run", "checksum", "dead_letter_topic")
                    .forEach(name -> deadLetter.headers().remove("tuvalu." + name));
        }

        first.consumeTopic("events.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void trainsACorrectedRecordOnceWhicheverClusterHasRejectedIt() {
        produceEvents("like", 1);
        new Cluster("second", "1").consumeTopic("events", "other", "like");
        new Cluster("third", "1").consumeTopic("events", "feed", "like");
        for (ConsumerRecord<byte[], byte[]> deadLetter : getRecords("events.invalid")) {
            deadLetter
                    .headers()
                    .forEach(appendRecord("corrected", deadLetter.value()).headers()::add);
        }

        first.consumeTopic("corrected", "feed");

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void emptyBatchOfAnotherConsumerKeepsTheOwnersSpan() {
        Source absent = Source.newBuilder().setName(SOURCE_NAME).build();
        first.sources.put(SOURCE_NAME, absent);
        Source owned = first.saveRecords("events", "feed", absent, 0, List.of());
        var _ = first.saveRecords("events", "feed", absent, 0, List.of());
        produceEvents("like", 10);

        var _ = first.saveRecords("events", "feed", owned, 10, getRecords("events"), "like");
        first.consumeTopic("events.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    /** The dead letters of the skipped range follow more later ones than the index lists. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void backfillOfASkippedRangeKeepsEveryDeadLetter(boolean readsDeadLettersFirst, boolean returnsBySkip) {
        produceEvents("like", DeadLetterIndex.LISTED_ID_COUNT + 1000);
        int endOffset = getRecords("events").size();
        first.skipToOffset(100);
        first.consumeTopic("events", "feed", "like");
        if (readsDeadLettersFirst) {
            first.consumeTopic("events.invalid", "retry");
        }

        first.setOffset(0);
        first.consumeUntilOffset("events", "feed", 100, "like");
        if (returnsBySkip) {
            first.skipToOffset(endOffset);
        } else {
            first.setOffset(endOffset);
        }
        produceEvents("like", 10);
        first.consumeTopic("events", "feed", "like");
        first.consumeTopic("events.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void deadLetterBeyondALoweredOffsetWaitsForTheDecisionAboutItsOriginal() {
        produceEvents("like", 20);
        first.consumeTopic("events", "feed", "like");
        first.setOffset(10);

        assertThatThrownBy(() -> first.consumeTopic("events.invalid", "retry"))
                .hasMessageContainingAll("dead letter of offset 10", "set back");
        first.consumeUntilOffset("events", "feed", 15);
        first.setOffset(20);
        first.consumeTopic("events.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void deadLettersThatARestoreHasUndoneStayUntrainedAfterAHigherOffset() {
        produceEvents("skip", 10);
        first.consumeTopic("events", "feed");
        Source snapshot = first.sources.get(SOURCE_NAME);
        produceEvents("like", 10);
        first.consumeTopic("events", "feed", "like");
        first.sources.put(
                SOURCE_NAME, snapshot.toBuilder().setIsStateUpdated(true).build());

        first.setOffset(20);
        first.consumeTopic("events.invalid", "retry");

        assertThat(first.trainedUsers).hasSize(10);
    }

    /** The new topic has another ID, and so another source. No record has a later timestamp. */
    @Test
    void trainsTheDeadLettersOfATopicThatWasCreatedAgain() {
        int earlierCount = DeadLetterIndex.LISTED_ID_COUNT + 1000;
        produceEvents("like", earlierCount);
        first.consumeTopic("events", "feed", "like");
        getRecords("events").clear();
        produceEvents("like", 100);
        Source created = Source.newBuilder().setName("kafka/created/0/feed").build();
        first.sources.put(created.getName(), created);

        var _ = first.saveRecords("events", "feed", created, 100, getRecords("events"), "like");
        first.consumeTopic("events.invalid", "retry");

        assertThat(first.trainedUsers).hasSize(earlierCount + 100);
    }

    @Test
    void trainsACorrectionInTheDeadLetterTopicItselfOnce() {
        produceEvents("lkie", 1);
        first.consumeTopic("events", "feed");
        ConsumerRecord<byte[], byte[]> deadLetter = getRecords("events.invalid").getFirst();
        appendCorrection(deadLetter);
        appendCorrection(deadLetter);

        first.consumeTopic("events.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    @ParameterizedTest
    @ValueSource(strings = {"retry", "other"})
    void trainsACorrectionThatWasStillInvalidOnceFromTheNextTopic(String secondGroup) {
        produceEvents("lkie", 50);
        first.consumeTopic("events", "feed");
        for (ConsumerRecord<byte[], byte[]> deadLetter : List.copyOf(getRecords("events.invalid"))) {
            appendCorrection(deadLetter);
            appendCorrection(deadLetter);
        }
        first.consumeTopic("events.invalid", "retry", "like");
        first.consumeTopic("events.invalid", secondGroup, "like");

        first.consumeTopic("events.invalid.invalid", "retry", "like");
        first.consumeTopic("events.invalid.invalid.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void trainsTheDeadLettersOfARemovedSourceThatContinuesWithASkip(int clusterVersion) {
        first.incarnation = new ClusterIncarnation("first", "1", clusterVersion);
        produceEvents("like", 10);
        new Cluster("second", "1").consumeTopic("events", "feed", "like");
        first.consumeTopic("events", "feed", "like");
        first.removeSources();

        first.skipToOffset(10);
        produceEvents("like", 10);
        first.consumeTopic("events", "feed", "like");
        first.consumeAfterDecision("events.invalid", "retry", Cause.UNLISTED, Decision.TRAIN);

        assertEachRecordIsTrainedOnce(first);
        assertThat(first.metrics.getCounts().foreignCount()).isEqualTo(10);
    }

    /** A restore returns a source that its snapshot lacks to offset 0, without a state. */
    @Test
    void deadLettersThatARestoreHasUndoneStayUntrainedAfterASkipFromOffsetZero() {
        produceEvents("like", 10);
        first.consumeTopic("events", "feed", "like");
        first.sources.put(SOURCE_NAME, Source.newBuilder().setName(SOURCE_NAME).build());

        first.skipToOffset(10);
        first.consumeTopic("events.invalid", "retry");

        assertThat(first.trainedUsers).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, retry", "0, other", "100, retry", "100, other"})
    void backfillOfADeadLetterTopicKeepsEveryDeadLetterInTheNextOnes(int skipStartOffset, String backfillGroup) {
        produceEvents("like", LONG_RUN_RECORD_COUNT);
        first.consumeTopic("events", "feed", "like");
        first.consumeUntilOffset("events.invalid", "retry", skipStartOffset, "like");
        first.skipToOffset("events.invalid", "retry", 500);
        first.consumeTopic("events.invalid", "retry", "like");

        first.skipToOffset("events.invalid", backfillGroup, LONG_RUN_RECORD_COUNT);
        first.setOffset("events.invalid", backfillGroup, skipStartOffset);
        first.consumeUntilOffset("events.invalid", backfillGroup, 500, "like");
        first.setOffset("events.invalid", backfillGroup, LONG_RUN_RECORD_COUNT);
        first.consumeTopic("events.invalid.invalid", "retry", "like");
        first.consumeTopic("events.invalid.invalid.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    /** The second reader is another group, or the same one after a rewind. The first may precede the finalization. */
    @ParameterizedTest
    @CsvSource({"1, retry", "1, other", "2, retry", "2, other"})
    void trainsEachRecordOnceAfterTwoReadsOfADeadLetterTopic(int clusterVersion, String secondGroup) {
        first.incarnation = new ClusterIncarnation("first", "1", clusterVersion);
        produceEvents("like", LONG_RUN_RECORD_COUNT);
        first.consumeTopic("events", "feed", "like");
        first.consumeTopic("events.invalid", "retry", "like");
        first.consumeTopic("events.invalid.invalid", "retry");
        if (clusterVersion == 1) {
            assertStatesHaveTheFirstFormat();
        }

        first.incarnation = new ClusterIncarnation("first", "1", 2);
        if (secondGroup.equals("retry")) {
            first.setOffset("events.invalid", secondGroup, 0);
        }
        first.consumeTopic("events.invalid", secondGroup, "like");
        first.consumeTopic("events.invalid.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheDeadLettersOfAnInnerRangeOfADeadLetterTopicThatWasReadAgain(boolean isInvalidInNextTopic) {
        produceEvents("like", LONG_RUN_RECORD_COUNT);
        first.consumeTopic("events", "feed", "like");
        first.consumeTopic("events.invalid", "retry", "like");

        first.setOffset("events.invalid", "retry", 100);
        first.consumeUntilOffset("events.invalid", "retry", 300, "like");
        first.setOffset("events.invalid", "retry", LONG_RUN_RECORD_COUNT);
        first.consumeTopic("events.invalid.invalid", "retry", isInvalidInNextTopic ? "like" : "share");
        first.consumeTopic("events.invalid.invalid.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void writesTheFirstFormatUntilTheUpgradeIsFinalized() {
        first.incarnation = new ClusterIncarnation("first", "1", 1);
        produceEvents("like", 20);
        first.consumeTopic("events", "feed", "like");
        first.consumeUntilOffset("events.invalid", "retry", 10);
        first.setOffset(20);

        assertStatesHaveTheFirstFormat();
        first.incarnation = new ClusterIncarnation("first", "1", 2);
        for (ConsumerRecord<byte[], byte[]> deadLetter : List.copyOf(getRecords("events.invalid"))) {
            deadLetter
                    .headers()
                    .forEach(appendRecord("events.invalid", deadLetter.value()).headers()::add);
        }
        produceEvents("like", 10);
        first.consumeTopic("events", "feed", "like");
        first.consumeTopic("events.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void backfillAtClusterVersion1KeepsEveryDeadLetter() {
        first.incarnation = new ClusterIncarnation("first", "1", 1);
        produceEvents("like", LONG_RUN_RECORD_COUNT);
        first.skipToOffset(100);
        first.consumeTopic("events", "feed", "like");
        first.consumeTopic("events.invalid", "retry");

        first.setOffset(0);
        first.consumeUntilOffset("events", "feed", 100, "like");
        appendCopies(getRecords("events.invalid").reversed().subList(0, 100));
        first.consumeAfterDecision("events.invalid", "retry", Cause.REPEATED, Decision.TRAIN);

        assertEachRecordIsTrainedOnce(first);
        assertStatesHaveTheFirstFormat();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backfillAtClusterVersion1KeepsTheUnreadDeadLettersOfLaterOffsets(boolean hasReturned) {
        first.incarnation = new ClusterIncarnation("first", "1", 1);
        produceEvents("like", 20);
        first.skipToOffset(10);
        first.consumeTopic("events", "feed", "like");
        first.setOffset(0);
        first.consumeUntilOffset("events", "feed", 10);
        if (hasReturned) {
            first.setOffset(20);
        }

        first.consumeAfterDecision("events.invalid", "retry", Cause.REWOUND, Decision.TRAIN);

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void backfillOfADeadLetterTopicAtClusterVersion1KeepsEveryDeadLetterInTheNextOne() {
        first.incarnation = new ClusterIncarnation("first", "1", 1);
        produceEvents("like", LONG_RUN_RECORD_COUNT);
        first.consumeTopic("events", "feed", "like");
        first.skipToOffset("events.invalid", "retry", 100);
        first.consumeTopic("events.invalid", "retry", "like");
        first.consumeUntilOffset("events.invalid", "backfill", 100, "like");

        first.consumeAfterDecision("events.invalid.invalid", "retry", Cause.REPEATED, Decision.TRAIN);

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void rewindAtClusterVersion1HasADecisionForEachSideOfItsOffset() {
        first.incarnation = new ClusterIncarnation("first", "1", 1);
        produceEvents("like", 20);
        first.consumeTopic("events", "feed", "like");
        first.setOffset(10);
        first.consumeTopic("events", "feed");

        first.decideAfterFailure("events.invalid", "retry", Cause.UNLISTED, Decision.TRAIN);
        first.consumeAfterDecision("events.invalid", "retry", Cause.REWOUND, Decision.SKIP);

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void lateCopiesAtClusterVersion1NeedNoDecision() {
        first.incarnation = new ClusterIncarnation("first", "1", 1);
        produceEvents("like", LONG_RUN_RECORD_COUNT);
        first.consumeTopic("events", "feed", "like");
        appendCopies(getRecords("events.invalid"));

        first.consumeTopic("events.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    /** The records that replace the truncated ones have no later timestamps, and their dead letters are below the floor. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void trainsTheDeadLettersOfRecordsThatReplaceTruncatedOnes(int clusterVersion) {
        first.incarnation = new ClusterIncarnation("first", "1", clusterVersion);
        produceEvents("like", LONG_RUN_RECORD_COUNT);
        first.consumeTopic("events", "feed", "like");
        first.consumeTopic("events.invalid", "retry");
        getRecords("events").subList(100, LONG_RUN_RECORD_COUNT).clear();
        first.setOffset(100);
        produceEvents("share", 100);
        first.consumeTopic("events", "feed", "share");

        if (clusterVersion == 1) {
            first.decideAfterFailure("events.invalid", "retry", Cause.REPEATED, Decision.TRAIN);
        }
        first.consumeTopic("events.invalid", "retry");

        assertThat(first.trainedUsers.size()).isEqualTo(LONG_RUN_RECORD_COUNT + 100);
    }

    /** The source cannot pass the offsets of the unread dead letters, which precede the new ones. */
    @Test
    void trainsTheDeadLettersBeyondTheEndOfATruncatedTopicAfterADecision() {
        produceEvents("like", 100);
        first.consumeTopic("events", "feed", "like");
        getRecords("events").subList(10, 100).clear();
        first.setOffset(10);

        first.consumeAfterDecision("events.invalid", "retry", Cause.REWOUND, Decision.TRAIN);
        produceEvents("share", 10);
        first.consumeTopic("events", "feed", "share");
        first.consumeTopic("events.invalid", "retry");

        assertThat(first.trainedUsers).hasSize(110);
    }

    @Test
    @ExpectedToFail(
            value = "A later span at the same offsets makes a dead letter count as replaced",
            withExceptions = AssertionError.class)
    void trainsTheUnreadDeadLettersOfTruncatedOffsetsThatTheSourceHasPassedAgain() {
        produceEvents("like", 20);
        first.consumeTopic("events", "feed", "like");
        getRecords("events").subList(10, 20).clear();
        first.setOffset(10);
        produceEvents("share", 10);
        first.consumeTopic("events", "feed");
        first.uncertain = new UncertainDeadLetters(ImmutableMap.of(Cause.REWOUND, Decision.TRAIN));

        first.consumeTopic("events.invalid", "retry");

        assertThat(first.trainedUsers).hasSize(30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trainsACorrectionOfADeadLetterOfThePreviousRelease(boolean isInvalidInFirstTopic) {
        ConsumerRecord<byte[], byte[]> deadLetter = writeDeadLettersOfThePreviousRelease(1);
        appendCopies(List.of(deadLetter));
        appendCorrection(deadLetter);
        appendCorrection(deadLetter);

        first.consumeTopic("events.invalid", "retry", isInvalidInFirstTopic ? "like" : "share");
        first.consumeTopic("events.invalid.invalid", "retry");

        assertEachRecordIsTrainedOnce(first);
    }

    @Test
    void correctionOfADeadLetterWhoseValueIsNoLongerListedNeedsADecision() {
        ConsumerRecord<byte[], byte[]> deadLetter = writeDeadLettersOfThePreviousRelease(LONG_RUN_RECORD_COUNT);
        appendCorrection(deadLetter);
        appendCorrection(deadLetter);

        first.consumeAfterDecision("events.invalid", "retry", Cause.REPEATED, Decision.TRAIN);

        assertThat(first.trainedUsers).containsExactly(0L);
    }

    @Test
    void skipsAnObsoleteDeadLetterAfterARewindAndTheRemovalOfItsSource() {
        produceEvents("like", 10);
        first.consumeTopic("events", "feed", "like");
        first.setOffset(0);
        first.consumeTopic("events", "feed");
        first.removeSources();

        first.consumeAfterDecision("events.invalid", "feed", Cause.UNLISTED, Decision.SKIP);

        assertEachRecordIsTrainedOnce(first);
    }

    /** Returns the first one. */
    private ConsumerRecord<byte[], byte[]> writeDeadLettersOfThePreviousRelease(int count) {
        produceEvents("lkie", count);
        first.consumeTopic("events", "feed");
        for (ConsumerRecord<byte[], byte[]> deadLetter : getRecords("events.invalid")) {
            deadLetter.headers().remove(DeadLetterId.CHECKSUM_HEADER).remove(DeadLetterId.RUN_HEADER);
        }
        return getRecords("events.invalid").getFirst();
    }

    private void appendCopies(List<ConsumerRecord<byte[], byte[]>> deadLetters) {
        for (ConsumerRecord<byte[], byte[]> deadLetter : List.copyOf(deadLetters)) {
            deadLetter
                    .headers()
                    .forEach(
                            appendRecord(deadLetter.topic(), deadLetter.value()).headers()::add);
        }
    }

    private void assertStatesHaveTheFirstFormat() {
        assertThat(first.sources.values())
                .map(source -> ConsumerStates.parseState(source.getState()))
                .allMatch(state -> state.getFormatVersion() == 1)
                .noneMatch(state ->
                        state.toString().matches("(?s).*(run_id|rewound_spans|later_runs_hash|lowest_offset).*"));
    }

    private void assertEachRecordIsTrainedOnce(Cluster cluster) {
        assertThat(cluster.trainedUsers.stream().sorted().toList())
                .isEqualTo(
                        LongStream.range(0, getRecords("events").size()).boxed().toList());
    }

    private void produceEvents(String action, int count) {
        IntStream.range(0, count)
                .forEach(_ -> appendRecord(
                        "events",
                        "{\"user\": %d, \"clip\": 2, \"author\": 3, \"category\": 4, \"action\": \"%s\"}"
                                .formatted(getRecords("events").size(), action)
                                .getBytes(UTF_8)));
    }

    private void appendCorrection(ConsumerRecord<byte[], byte[]> deadLetter) {
        byte[] corrected =
                new String(deadLetter.value(), UTF_8).replace("lkie", "like").getBytes(UTF_8);
        deadLetter.headers().forEach(appendRecord(deadLetter.topic(), corrected).headers()::add);
    }

    private static String formatSourceName(String topic, String group) {
        return "kafka/%s/0/%s".formatted(topic, group);
    }

    private ConsumerRecord<byte[], byte[]> appendRecord(String topic, byte[] value) {
        List<ConsumerRecord<byte[], byte[]>> records = getRecords(topic);
        records.add(new ConsumerRecord<>(topic, 0, records.size(), null, value));
        return records.getLast();
    }

    private List<ConsumerRecord<byte[], byte[]>> getRecords(String topic) {
        return topics.computeIfAbsent(topic, _ -> new ArrayList<>());
    }

    /** Saves every batch. */
    private final class Cluster {
        private final Map<String, Source> sources = new HashMap<>();
        private final List<Long> trainedUsers = new ArrayList<>();
        private final ConsumerMetrics metrics = new ConsumerMetrics();
        private ClusterIncarnation incarnation;
        private UncertainDeadLetters uncertain = UncertainDeadLetters.UNDECIDED;
        private boolean hasRemovedSource;

        Cluster(String clusterId, String incarnation) {
            this.incarnation = new ClusterIncarnation(clusterId, incarnation, 2);
        }

        void consumeTopic(String topic, String group, String... unknownActions) {
            consumeUntilOffset(topic, group, getRecords(topic).size(), unknownActions);
        }

        /** Verifies that the consumer fails for {@code cause}, and repeats it with {@code decision} added to the earlier ones. */
        void consumeAfterDecision(String topic, String group, Cause cause, Decision decision) {
            decideAfterFailure(topic, group, cause, decision);
            consumeTopic(topic, group);
        }

        void decideAfterFailure(String topic, String group, Cause cause, Decision decision) {
            assertThatThrownBy(() -> consumeTopic(topic, group))
                    .hasMessageContaining("--uncertain-dead-letters %s=train", cause);
            uncertain = new UncertainDeadLetters(ImmutableMap.<Cause, Decision>builder()
                    .putAll(uncertain.decisions())
                    .put(cause, decision)
                    .buildOrThrow());
        }

        void removeSources() {
            sources.clear();
            hasRemovedSource = true;
        }

        void consumeUntilOffset(String topic, String group, int endOffset, String... unknownActions) {
            String name = formatSourceName(topic, group);
            Source source = sources.computeIfAbsent(
                    name, _ -> Source.newBuilder().setName(name).build());
            List<ConsumerRecord<byte[], byte[]>> records = getRecords(topic);
            for (var batch : Lists.partition(records.subList((int) source.getOffset(), endOffset), 250)) {
                source = saveRecords(topic, group, source, source.getOffset() + batch.size(), batch, unknownActions);
            }
        }

        void skipToOffset(long offset) {
            skipToOffset("events", "feed", offset);
        }

        /** As "consume --skip-to" does. */
        void skipToOffset(String topic, String group, long offset) {
            String name = formatSourceName(topic, group);
            Source source = ConsumerStates.prepareSkip(sources.getOrDefault(name, Source.getDefaultInstance()), name);
            sources.putIfAbsent(name, Source.newBuilder().setName(name).build());
            var _ = saveRecords(topic, group, source, offset, List.of());
        }

        void setOffset(long offset) {
            setOffset("events", "feed", offset);
        }

        /** As "tuvalu sources --set" does. */
        void setOffset(String topic, String group, long offset) {
            Source source = sources.get(formatSourceName(topic, group));
            var state = ConsumerStates.moveOffset(source, offset, incarnation.clusterVersion());
            sources.put(
                    source.getName(),
                    source.toBuilder()
                            .setOffset(offset)
                            .setState(state)
                            .setIsStateUpdated(!state.isEmpty())
                            .build());
        }

        Source saveRecords(
                String topic,
                String group,
                Source source,
                long endOffset,
                List<ConsumerRecord<byte[], byte[]>> batch,
                String... unknownActions) {
            Topology.Builder topology = TOPOLOGY.toBuilder();
            Set.of(unknownActions).forEach(topology::removeActionLabels);
            var settings = new ConsumerSettings(
                    "", topic, group, topic + ".invalid", ImmutableMap.of(), null, null, true, false, uncertain);
            var producer = new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
            var sink = new RecordSink(
                    (request, _) -> saveBatch(request),
                    () -> new ClusterOffsets(
                            SourceNames.indexSources(List.copyOf(sources.values())), !hasRemovedSource),
                    () -> incarnation,
                    new DeadLetterWriter(producer, settings),
                    _ -> List.of(),
                    settings,
                    metrics);
            DecodedRecords.Decoder decoder = (range, records) -> DecodedRecords.decodeRecords(
                    topology.build(), topology::build, DeletionSet.EMPTY, settings, range, records);
            var range = SourceRange.newBuilder()
                    .setName(source.getName())
                    .setStartOffset(source.getOffset())
                    .setEndOffset(endOffset)
                    .build();
            Source saved = sink.saveRecords(source, batch, decoder.decodeRecords(range, batch), decoder, _ -> {})
                    .orElseThrow();
            producer.history()
                    .forEach(copy -> copy.headers()
                            .forEach(appendRecord(copy.topic(), copy.value()).headers()::add));
            return saved;
        }

        private CompletableFuture<TokenResponse> saveBatch(SendEventsRequest request) {
            SourceRange range = request.getSource();
            trainedUsers.addAll(request.getColumns(0).getIdsList());
            Source.Builder source = sources.get(range.getName()).toBuilder().setOffset(range.getEndOffset());
            if (range.hasState()) {
                source.setState(range.getState()).clearIsStateUpdated();
            }
            sources.put(range.getName(), source.build());
            return CompletableFuture.completedFuture(TokenResponse.newBuilder()
                    .setSourceOffset(range.getEndOffset())
                    .build());
        }
    }
}
