package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ImmutableMap;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RejectedRecord;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each valid record's user is its offset. Unless a response is queued, the cluster saves every batch. */
class PartitionPipelineTest {
    private static final Topology TOPOLOGY =
            Schema.fromConfig(ConfigFactory.load()).buildTopology().build();

    private static final Topology WITHOUT_LIKE =
            TOPOLOGY.toBuilder().removeActionLabels("like").build();

    private final MockProducer<byte[], byte[]> producer =
            new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer()) {
                @Override
                public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
                    duringWrite.run();
                    return expiredWriteCount-- > 0
                            ? CompletableFuture.failedFuture(new TimeoutException("Expiring 1 record(s)"))
                            : super.send(record);
                }
            };
    private final Queue<CompletableFuture<TokenResponse>> responses = new ArrayDeque<>();
    private final List<String> sentBatches = new ArrayList<>();
    private final AtomicLong nowNanos = new AtomicLong();
    private final ConsumerMetrics metrics = new ConsumerMetrics(nowNanos::get);
    private final Source.Builder storedSource = Source.newBuilder().setName("kafka/id/0/feed");
    private final SortedMap<Long, ConsumerRecord<byte[], byte[]>> topicRecords = new TreeMap<>();
    private final List<Source> earlierSources = new ArrayList<>();
    private String topic = "events";
    private PartitionPipeline pipeline = createPipeline(Long.MAX_VALUE, false, Runnable::run);
    private final Queue<Topology> topologies = new ArrayDeque<>();
    private Optional<Topology> staleTopology = Optional.empty();
    private final List<Long> trainedUsers = new ArrayList<>();
    private int expiredWriteCount;
    private boolean failsConfirmation;
    private Runnable duringWrite = () -> {};
    private DeletionSet deletions = DeletionSet.EMPTY;
    private DeletionSet clusterDeletions = DeletionSet.EMPTY;

    @Test
    void rangesCoverOffsetsWithoutRecords() {
        submitRecords(9, createRecord(2), createRecord(3), createRecord(6));
        submitRecords(11);

        assertThat(sentBatches).containsExactly("0-4 [2, 3]", "4-9 [6]", "9-11 []");
        assertThat(pipeline.getSavedOffset()).isEqualTo(11);
    }

    @Test
    void savesNothingFromTheStopOffsetOn() {
        pipeline = createPipeline(5, false, Runnable::run);

        submitRecords(7, createRecord(2), createRecord(5), createRecord(6));
        submitRecords(8, createRecord(7));

        assertThat(sentBatches).containsExactly("0-5 [2]");
    }

    @Test
    void sendsNoLaterBatchAfterAnotherConsumerHasMovedTheOffset() {
        responses.add(createResponse(2));

        submitRecords(1, createRecord(0));
        submitRecords(2, createRecord(1));

        assertThat(sentBatches).containsExactly("0-1 [0]");
        assertThat(pipeline.isRefused()).isTrue();
        assertThat(metrics.getCounts()).isEqualTo(new RecordCounts(0, 0, 0, 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsADuplicateOnlyIfItsOwnAttemptMayHaveSavedIt(boolean isResent) {
        if (isResent) {
            addFailure(ErrorCode.UNAVAILABLE);
        }
        storedSource.setOffset(1);

        submitRecords(1, createRecord(0));

        assertThat(pipeline.getSavedOffset()).isEqualTo(1);
        assertThat(metrics.getCounts().eventCount()).isEqualTo(isResent ? 1 : 0);
    }

    @Test
    void dropsOnlyTheRecordOfDeletedUserAfterAnInvalidOne() {
        deletions = createDeletions(1L, 2L);

        submitRecords(4, createRecord(0, "{}"), createRecord(1), createRecord(2), createRecord(3));

        assertThat(sentBatches).containsExactly("0-2 []", "2-4 [3]");
        assertThat(metrics.getCounts()).isEqualTo(new RecordCounts(1, 1, 2, 0));
    }

    @Test
    void filtersAFencedBatchAgainAndWritesItsInvalidRecordOnce() {
        clusterDeletions = createDeletions(1L);
        responses.add(CompletableFuture.completedFuture(
                TokenResponse.newBuilder().setFenced(true).build()));

        submitRecords(3, createRecord(0, "{}"), createRecord(1), createRecord(2));

        assertThat(sentBatches).containsExactly("0-2 [1]", "0-2 []", "2-3 [2]");
        assertThat(producer.history()).hasSize(1);
        assertThat(metrics.getCounts()).isEqualTo(new RecordCounts(1, 1, 1, 0));
    }

    @Test
    void recordWhoseActionIsRemovedDuringItsCallBecomesADeadLetter() {
        Topology withoutLike = Schema.fromConfig(ConfigFactory.load().withoutPath("actions.like"))
                .buildTopology()
                .build();
        // The client learns of the removal only some time after the refusal.
        topologies.addAll(List.of(TOPOLOGY, TOPOLOGY, withoutLike));
        addUnknownActionFailure();
        addUnknownActionFailure();
        String skip = new String(createRecord(1).value(), UTF_8).replace("like", "skip");

        submitRecords(2, createRecord(0), createRecord(1, skip));

        assertThat(sentBatches).containsExactly("0-2 [0, 1]", "0-2 [0, 1]", "0-2 [1]");
        assertThat(producer.history()).hasSize(1);
        assertThat(metrics.getCounts()).isEqualTo(new RecordCounts(1, 1, 0, 0));
    }

    @Test
    void trainsARecordWhoseActionIsNewerThanTheCachedTopology() {
        staleTopology =
                Optional.of(TOPOLOGY.toBuilder().removeActionLabels("like").build());

        submitRecords(2, createRecord(0), createRecord(1, "{}"));

        assertThat(sentBatches).containsExactly("0-2 [0]");
        assertThat(producer.history()).hasSize(1);
    }

    @Test
    void onlyTheSavedAttemptDecidesAboutDeadLettersWhenAnActionReplacesARemovedOne() {
        Topology replaced = TOPOLOGY.toBuilder()
                .removeActionLabels("like")
                .putActionLabels("buy", true)
                .build();
        topologies.addAll(List.of(TOPOLOGY, replaced));
        addUnknownActionFailure();
        String buy = new String(createRecord(1).value(), UTF_8).replace("like", "buy");

        submitRecords(2, createRecord(0), createRecord(1, buy));

        assertThat(sentBatches).containsExactly("0-2 [0]", "0-2 [1]");
        assertThat(producer.history())
                .map(ProducerRecord::value)
                .containsExactly(createRecord(0).value());
    }

    @Test
    void recordOfAnUnsavedBatchGetsNoDeadLetterAndIsValidatedAgain() {
        topologies.add(WITHOUT_LIKE);
        addFailure(ErrorCode.UNAUTHENTICATED);
        assertThatThrownBy(() -> submitRecords(1, createRecord(0))).hasRootCauseMessage("UNAUTHENTICATED");
        restartPipeline();

        submitRecords(1, createRecord(0));

        assertThat(producer.history()).isEmpty();
        assertThat(trainedUsers).containsExactly(0L);
    }

    @Test
    void successorWritesTheDeadLetterOfARejectedRecordBeforeItsNextBatch() {
        topologies.add(WITHOUT_LIKE);
        producer.sendException = new KafkaException("refused");
        assertThatThrownBy(() -> submitRecords(1, createRecord(0))).hasRootCauseMessage("refused");
        restartPipeline();
        assertThatThrownBy(() -> submitRecords(2, createRecord(1))).hasRootCauseMessage("refused");
        assertThat(storedSource.getOffset()).isEqualTo(1);
        producer.sendException = null;
        restartPipeline();

        submitRecords(2, createRecord(1));

        assertThat(trainedUsers).containsExactly(1L);
        assertThat(producer.history())
                .map(ProducerRecord::value)
                .containsExactly(createRecord(0).value());
        assertThat(storedSource.getRejectedRecordsList()).isEmpty();
    }

    @Test
    void writesTheDeadLettersOfAnotherConsumerThatHasSavedTheSameRange() {
        String skip = new String(createRecord(1).value(), UTF_8).replace("like", "skip");
        ConsumerRecord<byte[], byte[]> rejectedByOther = createRecord(1, skip);
        storedSource.setOffset(2).addRejectedRecords(RejectedRecords.createRejection(rejectedByOther));
        topologies.add(WITHOUT_LIKE);

        submitRecords(2, createRecord(0), rejectedByOther);

        assertThat(producer.history()).map(ProducerRecord::value).containsExactly(rejectedByOther.value());
        assertThat(storedSource.getRejectedRecordsList()).isEmpty();
    }

    /** An older release wrote dead letters before the source passed them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotTrainAValidRecordThatIsStoredAsRejected(boolean hasChecksum) {
        RejectedRecord rejection = RejectedRecords.createRejection(createRecord(2));
        storedSource.addRejectedRecords(
                hasChecksum ? rejection : rejection.toBuilder().clearChecksum().build());
        restartPipeline();

        submitRecords(4, createRecord(0), createRecord(1), createRecord(2), createRecord(3));

        assertThat(trainedUsers).containsExactly(0L, 1L, 3L);
        assertThat(producer.history())
                .map(ProducerRecord::value)
                .containsExactly(createRecord(2).value());
    }

    @Test
    void trainsARepeatedDeadLetterOnce() {
        topologies.add(WITHOUT_LIKE);
        failsConfirmation = true;
        assertThatThrownBy(() -> submitRecords(1, createRecord(0))).hasRootCauseMessage("UNAUTHENTICATED");
        failsConfirmation = false;
        restartPipeline();
        submitRecords(2);
        assertThat(producer.history()).hasSize(2);

        for (ConsumerRecord<byte[], byte[]> deadLetter : switchToDeadLetterTopic()) {
            restartPipeline();
            submitRecords(deadLetter.offset() + 1, deadLetter);
        }

        assertThat(trainedUsers).containsExactly(0L);
        assertThat(metrics.repeatedRecords.count()).isEqualTo(1);
    }

    /** Each topic is the dead-letter topic of the preceding one, and only the last one's consumer knows every action. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void trainsEachRecordOnceThroughFailuresAndDeadLettersOfDeadLetters(int seed) {
        var random = new Random(seed);
        List<ConsumerRecord<byte[], byte[]>> records = LongStream.range(0, 200)
                .mapToObj(PartitionPipelineTest::createRecord)
                .toList();
        for (int depth = 0; depth < 3; depth++) {
            while (storedSource.getOffset() < records.size() || storedSource.getRejectedRecordsCount() > 0) {
                topologies.clear();
                topologies.addAll(Collections.nCopies(2, depth < 2 && random.nextInt(4) > 0 ? WITHOUT_LIKE : TOPOLOGY));
                failsConfirmation = random.nextBoolean();
                producer.sendException = random.nextInt(4) == 0 ? new KafkaException("refused") : null;
                int startOffset = (int) storedSource.getOffset();
                int endOffset = Math.min(records.size(), startOffset + random.nextInt(4));
                restartPipeline();
                records.forEach(record -> topicRecords.put(record.offset(), record));
                pipeline.addRecords(records.subList(startOffset, endOffset), new OffsetAndMetadata(endOffset));
                Throwable failure = catchThrowable(() -> {
                    pipeline.submitBatches(3);
                    pipeline.submitEmptyBatch();
                    pipeline.awaitBatches(0);
                });
                if (failure != null) {
                    assertThat(failure).rootCause().hasMessageMatching("refused|UNAUTHENTICATED");
                }
            }
            records = switchToDeadLetterTopic();
        }

        assertThat(trainedUsers)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, 200).boxed().toList());
        assertThat(metrics.repeatedRecords.count()).isPositive();
    }

    @Test
    void trainsAValidRecordThatReplacesARejectedOneAfterATruncation() {
        storedSource.addRejectedRecords(RejectedRecords.createRejection(createRecord(0, "{}")));
        restartPipeline();

        submitRecords(1, createRecord(0));

        assertThat(trainedUsers).containsExactly(0L);
    }

    @Test
    void successorWritesNoDeadLetterForARecordThatReplacesARejectedOne() {
        storedSource.setOffset(1).addRejectedRecords(RejectedRecords.createRejection(createRecord(0, "{}")));
        topicRecords.put(0L, createRecord(0));
        restartPipeline();

        submitRecords(2, createRecord(1));

        assertThat(producer.history()).isEmpty();
    }

    @Test
    void failsWhenRetentionHasDeletedAnUnreportedRecord() {
        storedSource.setOffset(1).addRejectedRecords(RejectedRecords.createRejection(createRecord(0, "{}")));
        restartPipeline();

        assertThatThrownBy(() -> submitRecords(2, createRecord(1)))
                .hasMessageContainingAll("Kafka deleted offsets 0 to 0", "--skip-to");
    }

    @Test
    void writesNoDeadLetterForARecordThatASuccessorHasTrained() {
        topologies.add(TOPOLOGY.toBuilder().removeActionLabels("like").build());
        storedSource.setOffset(2);

        submitRecords(1, createRecord(0));

        assertThat(producer.history()).isEmpty();
        assertThat(pipeline.isRefused()).isTrue();
    }

    @Test
    void retriesABatchUntilTheIngestNodesHaveItsAddedAction() {
        addUnknownActionFailure();

        submitRecords(1, createRecord(0));

        assertThat(metrics.getCounts()).isEqualTo(new RecordCounts(1, 0, 0, 0));
    }

    @Test
    void gapAfterRewindIsNoFailure() {
        submitRecords(1, createRecord(0));
        storedSource.setOffset(0);
        addFailure(ErrorCode.INVALID_ARGUMENT);

        submitRecords(2, createRecord(1));

        assertThat(pipeline.isRefused()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"INVALID_ARGUMENT", "UNAUTHENTICATED", "PERMISSION_DENIED"})
    void retriesOnlyTemporaryErrors(ErrorCode permanentCode) {
        addFailure(ErrorCode.UNAVAILABLE);
        addFailure(ErrorCode.OVERLOADED);
        addFailure(permanentCode);

        assertThatThrownBy(() -> submitRecords(1, createRecord(0))).hasRootCauseMessage(permanentCode.name());
        assertThat(sentBatches).hasSize(3);
    }

    @Test
    void sendsNoLaterBatchUnlessTheInvalidRecordsAreWritten() {
        producer.sendException = new KafkaException("refused");

        assertThatThrownBy(() -> submitRecords(3, createRecord(0), createRecord(1, "{}"), createRecord(2)))
                .hasRootCauseMessage("refused");
        assertThat(sentBatches).containsExactly("0-2 [0]");
        assertThat(pipeline.getSavedOffset()).isZero();
        assertThat(storedSource.getRejectedRecordsList())
                .map(RejectedRecord::getOffset)
                .containsExactly(1L);
    }

    @Test
    void retriesADeadLetterThatExpiresDuringAnOutage() {
        expiredWriteCount = 2;

        submitRecords(2, createRecord(0), createRecord(1, "{}"));

        assertThat(producer.history()).hasSize(1);
        assertThat(sentBatches).containsExactly("0-2 [0]");
    }

    @Test
    void waitForTheDeadLetterTopicIsAStallWhilePollingContinues() {
        var stallSeconds = new ArrayList<Double>();
        expiredWriteCount = 1;
        duringWrite = () -> {
            nowNanos.addAndGet(TimeUnit.MINUTES.toNanos(1));
            metrics.recordResponses();
            stallSeconds.add(metrics.getStallSeconds());
        };

        submitRecords(1, createRecord(0, "{}"));

        assertThat(stallSeconds).containsExactly(60.0, 120.0);
        assertThat(metrics.getStallSeconds()).isZero();
    }

    @Test
    void keepsTheEpochAfterAnEmptyFetch() {
        pipeline.addRecords(List.of(createRecord(0)), new OffsetAndMetadata(1, Optional.of(7), ""));

        submitRecords(1);

        assertThat(pipeline.getReadPosition().leaderEpoch()).contains(7);
    }

    @Test
    void failsWhenMostRecordsAreInvalidHoweverManyWereValidBefore() {
        LongStream.range(0, 500).forEach(offset -> submitRecords(offset + 1, createRecord(offset)));

        assertThatThrownBy(() -> submitInvalidRecords(500, 1000)).hasMessageContaining("Most records are invalid");
        assertThat(producer.history()).hasSize(RecordSink.MAX_INVALID_EXCESS - 1);
        assertThat(storedSource.getOffset()).isEqualTo(500L + producer.history().size());
    }

    @Test
    void continuesPastInvalidRecordsOnRequest() {
        pipeline = createPipeline(Long.MAX_VALUE, true, Runnable::run);

        submitInvalidRecords(0, 500);

        assertThat(metrics.getCounts()).isEqualTo(new RecordCounts(0, 500, 0, 0));
    }

    @Test
    void sendsBatchOnlyAfterItsPredecessorIsSaved() {
        var tasks = new ArrayDeque<Runnable>();
        pipeline = createPipeline(Long.MAX_VALUE, false, tasks::add);
        submitRecords(1, createRecord(0));
        submitRecords(2, createRecord(1));
        assertThat(pipeline.getSavedOffset()).isZero();

        while (!tasks.isEmpty()) {
            tasks.removeLast().run();
        }

        assertThat(sentBatches).containsExactly("0-1 [0]", "1-2 [1]");
    }

    @Test
    void blocksWhileThePendingBatchesFillTheByteLimit() throws InterruptedException {
        var tasks = new ConcurrentLinkedQueue<Runnable>();
        pipeline = createPipeline(Long.MAX_VALUE, false, tasks::add);
        ConsumerRecord<byte[], byte[]> large = createRecord(0);
        var mebibyte = new byte[1 << 20];
        IntStream.range(0, BatchExecutor.MAX_PENDING_BYTES >> 20)
                .forEach(_ -> large.headers().add("padding", mebibyte));
        submitRecords(1, large);

        Thread submitter = Thread.ofPlatform().start(() -> submitRecords(2, createRecord(1)));
        while (submitter.isAlive() && submitter.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }

        assertThat(tasks).hasSize(1);
        tasks.remove().run();
        tasks.remove().run();
        submitter.join();
    }

    private PartitionPipeline createPipeline(long stopOffset, boolean skipsInvalidRecords, Executor executor) {
        var settings = new ConsumerSettings(
                "",
                topic,
                "feed",
                topic + ".invalid",
                ImmutableMap.of(),
                null,
                null,
                skipsInvalidRecords,
                false,
                UncertainDeadLetters.UNDECIDED);
        var sink = new RecordSink(
                (request, _) -> sendEvents(request),
                this::fetchOffsets,
                () -> new ClusterIncarnation("cluster", "1", 2),
                new DeadLetterWriter(producer, settings),
                new RejectedRecordReader(settings, this::createConsumer, () -> TOPOLOGY)::readRecords,
                settings,
                metrics);
        return new PartitionPipeline(
                storedSource.build(),
                stopOffset,
                new BatchExecutor(
                        (range, records) -> {
                            Topology current =
                                    topologies.isEmpty() || records.isEmpty() ? TOPOLOGY : topologies.remove();
                            return DecodedRecords.decodeRecords(
                                    staleTopology.orElse(current), () -> current, deletions, settings, range, records);
                        },
                        _ -> deletions = clusterDeletions,
                        sink,
                        executor));
    }

    @SafeVarargs
    @SuppressWarnings("varargs") // The array is only read.
    private void submitRecords(long nextOffset, ConsumerRecord<byte[], byte[]>... records) {
        Stream.of(records).forEach(record -> topicRecords.put(record.offset(), record));
        pipeline.addRecords(List.of(records), new OffsetAndMetadata(nextOffset));
        pipeline.submitBatches(2);
        pipeline.collectResults();
    }

    private void submitInvalidRecords(long startOffset, long endOffset) {
        LongStream.range(startOffset, endOffset)
                .forEach(offset -> submitRecords(offset + 1, createRecord(offset, "{}")));
    }

    private void addFailure(ErrorCode code) {
        responses.add(CompletableFuture.failedFuture(new TuvaluException(code, code.name())));
    }

    private void addUnknownActionFailure() {
        responses.add(CompletableFuture.failedFuture(
                ErrorMessages.createInvalidArgument("events[0].action", "\"like\" is not one of [skip]")));
    }

    private void restartPipeline() {
        pipeline = createPipeline(Long.MAX_VALUE, true, Runnable::run);
    }

    /** Returns the written dead letters as the records of another source. */
    private List<ConsumerRecord<byte[], byte[]>> switchToDeadLetterTopic() {
        var records = new ArrayList<ConsumerRecord<byte[], byte[]>>();
        for (ProducerRecord<byte[], byte[]> deadLetter : producer.history()) {
            records.add(new ConsumerRecord<>(deadLetter.topic(), 0, records.size(), null, deadLetter.value()));
            deadLetter.headers().forEach(records.getLast().headers()::add);
        }
        topic += ".invalid";
        earlierSources.add(storedSource.build());
        storedSource.setName("kafka/%s/0/feed".formatted(topic));
        producer.clear();
        topicRecords.clear();
        storedSource.clearOffset().clearState();
        return records;
    }

    private MockConsumer<byte[], byte[]> createConsumer() {
        var consumer = new MockConsumer<byte[], byte[]>("none");
        var partition = new TopicPartition(topic, 0);
        consumer.updateBeginningOffsets(Map.of(partition, topicRecords.firstKey()));
        consumer.updateEndOffsets(Map.of(partition, topicRecords.lastKey() + 1));
        consumer.schedulePollTask(() -> topicRecords.values().forEach(consumer::addRecord));
        return consumer;
    }

    private ClusterOffsets fetchOffsets() {
        var sources = new ArrayList<>(earlierSources);
        sources.add(storedSource.build());
        return new ClusterOffsets(SourceNames.indexSources(sources), /* isExhaustive= */ false);
    }

    private CompletableFuture<TokenResponse> sendEvents(SendEventsRequest request) {
        SourceRange range = request.getSource();
        List<Long> users = request.getColumns(0).getIdsList();
        if (range.getStartOffset() < range.getEndOffset()) {
            sentBatches.add("%d-%d %s".formatted(range.getStartOffset(), range.getEndOffset(), users));
        } else if (failsConfirmation) {
            addFailure(ErrorCode.UNAUTHENTICATED);
        }
        if (!responses.isEmpty()) {
            return responses.remove();
        }
        if (range.getStartOffset() != storedSource.getOffset()) {
            return CompletableFuture.completedFuture(TokenResponse.newBuilder()
                    .setSourceOffset(storedSource.getOffset())
                    .setDuplicate(true)
                    .build());
        }
        trainedUsers.addAll(users);
        List<RejectedRecord> later = storedSource.getRejectedRecordsList().stream()
                .filter(rejection -> rejection.getOffset() >= range.getEndOffset())
                .toList();
        storedSource
                .setOffset(range.getEndOffset())
                .clearRejectedRecords()
                .addAllRejectedRecords(range.getRejectedRecordsList())
                .addAllRejectedRecords(later);
        if (range.hasState()) {
            storedSource.setState(range.getState());
        }
        return createResponse(storedSource.getOffset());
    }

    private static DeletionSet createDeletions(Long... users) {
        Schema schema = Schema.fromTopology(TOPOLOGY);
        var deletion = DeleteRowsRequest.newBuilder()
                .setFeature("user")
                .addAllIds(List.of(users))
                .build();
        return DeletionSet.fromKeys(
                schema, RowOperations.createDeletion(schema, deletion).getDeletedKeys(), 1);
    }

    private static CompletableFuture<TokenResponse> createResponse(long sourceOffset) {
        return CompletableFuture.completedFuture(
                TokenResponse.newBuilder().setSourceOffset(sourceOffset).build());
    }

    private static ConsumerRecord<byte[], byte[]> createRecord(long offset) {
        return createRecord(
                offset,
                "{\"user\": %d, \"clip\": 2, \"author\": 3, \"category\": 4, \"action\": \"like\"}".formatted(offset));
    }

    private static ConsumerRecord<byte[], byte[]> createRecord(long offset, String value) {
        return new ConsumerRecord<>("events", 0, offset, null, value.getBytes(UTF_8));
    }
}
