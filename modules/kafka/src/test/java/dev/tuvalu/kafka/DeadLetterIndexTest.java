package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Limits;
import dev.tuvalu.kafka.DeadLetterId.Origin;
import dev.tuvalu.kafka.proto.ConsumerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeadLetterIndexTest {
    private static final Origin ORIGIN = new Origin("events", 0, "", 1, 0, 0);

    private ByteString state = ByteString.EMPTY;

    /** Timestamps are random, and each chunk is shuffled, and followed by copies of any earlier records. */
    @ParameterizedTest
    @CsvSource({"1, 1, 300", "2, 100, 10", "3, 100, 10"})
    void acceptsExactlyTheFirstCopiesOfTheWritersOrder(int seed, int originCount, int chunkCount) {
        var random = new Random(seed);
        var written = new ArrayList<DeadLetterId>();
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            var firstCopies = new ArrayList<DeadLetterId>();
            for (int index = 0; index < originCount * DeadLetterWriter.MAX_WRITES_IN_FLIGHT; index++) {
                firstCopies.add(new DeadLetterId(
                        new Origin("events", index % originCount, "", 1, 0, 0),
                        written.size() + (long) index,
                        random.nextLong(1, 1_000_000)));
            }
            Collections.shuffle(firstCopies, random);
            for (var batch : Lists.partition(firstCopies, 10 * originCount)) {
                assertThat(countFirstCopies(batch)).isEqualTo(batch.size());
            }
            written.addAll(firstCopies);

            assertThat(countFirstCopies(written)).isZero();
        }

        assertThat(state.size()).isLessThan(50_000);
    }

    @Test
    void acceptsAnyOrderAmongTheListedIds() {
        List<DeadLetterId> ids = createIds(DeadLetterIndex.LISTED_ID_COUNT, 1).reversed();

        Lists.partition(ids, 500)
                .forEach(batch -> assertThat(countFirstCopies(batch)).isEqualTo(batch.size()));

        assertThat(countFirstCopies(ids)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 10_000})
    void acceptsLaterRecordsThatReuseOffsets(int earlierCount) {
        countFirstCopies(createIds(earlierCount, 1));
        List<DeadLetterId> later = createIds(20_000, 2);

        Lists.partition(later, 500)
                .forEach(batch -> assertThat(countFirstCopies(batch)).isEqualTo(batch.size()));

        assertThat(countFirstCopies(later)).isZero();
    }

    @Test
    void copyWithoutATimestampHeaderMatchesALaterOneWithIt() {
        assertThat(countFirstCopies(List.of(new DeadLetterId(ORIGIN, 5, 0), new DeadLetterId(ORIGIN, 5, 9))))
                .isEqualTo(1);
    }

    @Test
    void correctedRecordsInAnotherTopicAreAcceptedInAnyOrderAndOncePerValue() {
        List<DeadLetterId> ids = IntStream.range(0, 2 * DeadLetterIndex.LISTED_ID_COUNT)
                .mapToObj(offset -> parseId("events", "first", "events:" + offset))
                .toList()
                .reversed();

        Lists.partition(ids, 500)
                .forEach(batch -> assertThat(countFirstCopies(batch)).isEqualTo(batch.size()));

        assertThat(countFirstCopies(List.of(parseId("events", "first", "events:0"))))
                .isZero();
        assertThat(countFirstCopies(List.of(parseId("events", "second", "events:0"))))
                .isEqualTo(1);
    }

    @Test
    void deadLettersOfTwoCopiesHaveTheIdOfTheOriginal() {
        assertThat(List.of(7, 8))
                .map(offset -> parseId("events.invalid.invalid", "", "events:5", "events.invalid:" + offset))
                .containsOnly(new DeadLetterId(new Origin("events", 0, "", 2, 0, 0), 5, 0));
    }

    @Test
    void deadLetterOfACorrectedRecordHasTheIdOfThatRecord() {
        assertThat(parseId("events.invalid", "", "events:5", "events:9")).isEqualTo(new DeadLetterId(ORIGIN, 9, 0));
    }

    @Test
    void omitsTheLeastRecentOriginsBeyondTheSizeLimit() {
        List<DeadLetterId> ids = IntStream.range(0, 5000)
                .mapToObj(partition -> new DeadLetterId(new Origin("t".repeat(249), partition, "", 1, 0, 0), 0, 1))
                .toList();

        countFirstCopies(ids);

        assertThat(state.size()).isLessThanOrEqualTo(Limits.MAX_SOURCE_STATE_BYTES);
        assertThat(countFirstCopies(ids.subList(2000, 5000))).isZero();
    }

    /** Each of {@code origins} is TOPIC:OFFSET. */
    private static DeadLetterId parseId(String topic, String value, String... origins) {
        var record = new ConsumerRecord<byte[], byte[]>(topic, 0, 0, null, value.getBytes(UTF_8));
        for (String origin : origins) {
            List<String> parts = Splitter.on(':').splitToList(origin);
            record.headers()
                    .add("tuvalu.topic", parts.getFirst().getBytes(UTF_8))
                    .add("tuvalu.partition", "0".getBytes(UTF_8))
                    .add("tuvalu.offset", parts.getLast().getBytes(UTF_8));
        }
        return DeadLetterId.findId(record, (_, _) -> 0).orElseThrow();
    }

    private static List<DeadLetterId> createIds(int count, long timestamp) {
        return LongStream.range(0, count)
                .mapToObj(offset -> new DeadLetterId(ORIGIN, offset, timestamp))
                .toList();
    }

    private long countFirstCopies(List<DeadLetterId> batch) {
        var index = new DeadLetterIndex(ConsumerStates.parseState(state));
        long firstCopyCount = batch.stream().filter(index::addId).count();
        state = ConsumerState.newBuilder()
                .addAllOrigins(index.encodeOrigins())
                .build()
                .toByteString();
        return firstCopyCount;
    }
}
