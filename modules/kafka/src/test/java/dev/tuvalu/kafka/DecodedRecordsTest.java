package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clip "gone" was deleted at time 100. */
class DecodedRecordsTest {
    private Schema schema = createSchema(4);

    private DeletionSet deletions = DeletionSet.fromKeys(
            schema,
            RowOperations.createDeletion(
                            schema,
                            DeleteRowsRequest.newBuilder()
                                    .setFeature("clip")
                                    .addStringIds("gone")
                                    .build())
                    .getDeletedKeys(),
            100);

    @Test
    void removesADeletedIdFromEarlierListsAndKeepsTheirEvents() {
        DecodedRecords decoded = decodeRecords(
                false,
                List.of(
                        createRecord(99, "['gone', 'a', 'gone']", "b"), createRecord(99, "['a']", "gone"),
                        createRecord(101, "['gone']", "c"), createRecord(100, "['gone']", "d")));

        deletions = DeletionSet.EMPTY;
        DecodedRecords expected = decodeRecords(
                false,
                List.of(
                        createRecord(99, "['a']", "b"),
                        createRecord(101, "['gone']", "c"),
                        createRecord(100, "[]", "d")));
        assertThat(decoded).isEqualTo(new DecodedRecords(expected.request(), List.of(), 1));
    }

    @Test
    void keepsTheEventOfADeletedIdInAListOfOne() {
        schema = createSchema(1);

        assertThat(decodeRecords(false, List.of(createRecord(99, "['gone']", "b"))))
                .isEqualTo(decodeRecords(false, List.of(createRecord(99, "[]", "b"))));
    }

    /** The numbers select the rows 0; 5 and 6; 6 and 7; 2001 and 2002; 5; and 2 and 3. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void removesAnEarlierNumberWhoseRowWasDeletedOrDropsItsRecordIfTheNumberIsRequired(boolean isOptional) {
        schema = Schema.fromConfig(
                ConfigFactory.parseString("""
                model.features = [history, clip]
                features { history { type = number, optional = %s }, clip.id_type = string }
                """.formatted(isOptional)).withFallback(ConfigFactory.load()));
        var deletion = DeleteRowsRequest.newBuilder().setFeature("history").addAllIds(List.of(0L, 6L, 2002L));
        deletions = DeletionSet.fromKeys(
                schema, RowOperations.createDeletion(schema, deletion.build()).getDeletedKeys(), 100);
        var records = Stream.of("0", "40", "100", "-2.5", "31", "5")
                .map(number -> createRecord(100, number, "a"))
                .collect(Collectors.toCollection(ArrayList::new));
        records.add(createRecord(101, "40", "a"));

        DecodedRecords decoded = decodeRecords(false, records);

        Column numbers = decoded.request().getColumns(0);
        assertThat(numbers.getNumbersList()).containsExactly(31.0, 5.0, 40.0);
        assertThat(numbers.getIdCountsList()).isEqualTo(isOptional ? List.of(0, 0, 0, 0, 1, 1, 1) : List.of());
        assertThat(decoded.request().getColumns(1).getIdsCount()).isEqualTo(isOptional ? 7 : 3);
        assertThat(decoded.droppedCount()).isEqualTo(isOptional ? 0 : 4);
    }

    @Test
    void refusesARecordThatIsOlderThanTheTruncatedDeletions() {
        deletions = DeletionSet.fromRecord(
                deletions.toRecord().toBuilder().setTruncatedTimestamp(50).build());

        assertThatThrownBy(() -> decodeRecords(false, List.of(createRecord(50, "[]", "a"))))
                .hasMessageContaining("--allow-unrecorded-deletions");
        assertThat(decodeRecords(true, List.of(createRecord(50, "[]", "a"))))
                .isEqualTo(decodeRecords(false, List.of(createRecord(51, "[]", "a"))));
    }

    @Test
    void dropsADeadLetterWhoseOriginalPrecedesTheDeletion() {
        var producer = new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
        new DeadLetterWriter(producer, createSettings(false))
                .writeRecords(
                        "cluster",
                        Source.getDefaultInstance(),
                        List.of(new DeadLetterWriter.InvalidRecord(createRecord(99, "[]", "gone"), "error")));
        ConsumerRecord<byte[], byte[]> deadLetter = createRecord(101, "[]", "gone");
        producer.history().getFirst().headers().forEach(deadLetter.headers()::add);

        assertThat(decodeRecords(false, List.of(deadLetter)))
                .isEqualTo(decodeRecords(false, List.of(createRecord(99, "[]", "gone"))));
    }

    @Test
    void ignoresATimestampHeaderThatIsNotANumber() {
        ConsumerRecord<byte[], byte[]> record = createRecord(101, "[]", "gone");
        record.headers().add("tuvalu.timestamp", "text".getBytes(UTF_8));

        assertThat(decodeRecords(false, List.of(record)))
                .isEqualTo(decodeRecords(false, List.of(createRecord(101, "[]", "gone"))));
    }

    private DecodedRecords decodeRecords(
            boolean allowsUnrecordedDeletions, List<ConsumerRecord<byte[], byte[]>> records) {
        return DecodedRecords.decodeRecords(
                schema.buildTopology().build(),
                schema.buildTopology()::build,
                deletions,
                createSettings(allowsUnrecordedDeletions),
                SourceRange.getDefaultInstance(),
                records);
    }

    private static ConsumerSettings createSettings(boolean allowsUnrecordedDeletions) {
        return new ConsumerSettings(
                "",
                "events",
                "feed",
                "invalid",
                ImmutableMap.of(),
                null,
                null,
                false,
                allowsUnrecordedDeletions,
                UncertainDeadLetters.UNDECIDED);
    }

    private static Schema createSchema(int maxHistoryIdCount) {
        return Schema.fromConfig(
                ConfigFactory.parseString("""
                model.features = [history, clip]
                features { history { side = request, table = clip, max_ids = %d }, clip.id_type = string }
                """.formatted(maxHistoryIdCount)).withFallback(ConfigFactory.load()));
    }

    private static ConsumerRecord<byte[], byte[]> createRecord(long timestamp, String history, String clip) {
        byte[] value = "{'history': %s, 'clip': '%s', 'action': 'like'}"
                .formatted(history, clip)
                .replace('\'', '"')
                .getBytes(UTF_8);
        return new ConsumerRecord<>(
                "events",
                0,
                0,
                timestamp,
                TimestampType.CREATE_TIME,
                0,
                value.length,
                null,
                value,
                new RecordHeaders(),
                Optional.empty());
    }
}
