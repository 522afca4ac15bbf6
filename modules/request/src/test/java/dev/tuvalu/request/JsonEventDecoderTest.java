package dev.tuvalu.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.v1.RejectedRecord;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.data.Schema;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonEventDecoderTest {
    private static final Schema SCHEMA = Schema.fromConfig(ConfigFactory.load(ConfigFactory.parseString("""
            model { features = [user, author, tags], objectives = [finish, like] }
            features { user.id_type = string, author.optional = true, tags.max_ids = 2 }
            """)));
    private static final String LABELED =
            "{'user': 'tuva', 'tags': [4, 9], 'labels': {'like': 0.5}, 'weight': 2.5, 'late': 0}";
    private static final String SKIPPED = "{'user': 'ola', 'author': 3, 'tags': [], 'action': 'skip'}";

    private final JsonEventDecoder decoder =
            new JsonEventDecoder(SCHEMA.buildTopology().build());
    private final RequestValidator validator = new RequestValidator(SCHEMA);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                                                             | is empty
            [1]                                                            | expected an object
            {'user': 'a', 'tags': [1], 'action': 'like'                    | invalid JSON
            {'user': 'a', 'tags': [1], 'action': 'liked'}                  | is not one of
            {'user': 'a', 'labels': {'finish': 1}, 'tags': [1, 2, 3]}      | max_ids
            {'user': 'a', 'tags': [1], 'action': 'like', 'skip': 'yes'}    | expected 0, 1, false or true
            {'user': 'a', 'skip': true, 'tags': [1], 'action': 'liked'}    | is not one of
            {'user': 'a', 'tags': [1], 'late': true, 'action': 'like'}     | is late and has no label
            {'labels': {'like': 0.5}, 'weights': {'like': 2}, 'late': 1}   | user: the field is required
            {'tags': [1], 'action': 'like'}                                | user: the field is required
            {'user': 'a', 'tags': [1], 'action': 'like'} {}                | data after the JSON object
            """)
    void invalidDocumentLeavesNoTraceInTheEvents(String invalid, String expectedError) {
        JsonEventDecoder.Result result = decodeEvents(LABELED, invalid, SKIPPED);

        assertThat(result.errors()).containsOnlyKeys(1);
        assertThat(result.errors().get(1)).contains(expectedError);
        assertThat(result.events()).isEqualTo(decodeEvents(LABELED, SKIPPED).events());
    }

    @Test
    void decodesSkipFlagsAndRefusesAnInvalidColumnOfThem() {
        SendEventsRequest.Builder events = decodeEvents(
                        SKIPPED,
                        LABELED.replace("'weight'", "'skip': true, 'weight'"),
                        SKIPPED.replace("'tags'", "'skip': false, 'tags'"),
                        SKIPPED.replace("'tags'", "'skip': null, 'tags'"))
                .events()
                .toBuilder()
                .setBatchId("b");

        assertThat(events.getSkips().toByteArray()).containsExactly(2, 1, 0, 2);
        assertThat(decodeEvents(SKIPPED).events().getSkips()).isEmpty();
        assertThatThrownBy(() -> validator.validateEvents(
                        events.setSkips(ByteString.copyFrom(new byte[] {1})).build()))
                .hasMessage("skips: has 1 values; expected 4, one per event");
        assertThatThrownBy(() -> validator.validateEvents(events.setSkips(ByteString.copyFrom(new byte[] {1, 3, 0, 0}))
                        .build()))
                .hasMessageStartingWith("events[1].skip: is 3");
    }

    @Test
    void refusesALabelOrAWeightThatWouldHaveNoEffect() {
        JsonEventDecoder.Result result = decodeEvents(
                LABELED.replace("'like'", "'buy': 1, 'like'"),
                LABELED.replace("'like'", "'Finish': 1, 'like'"),
                LABELED.replace("'late'", "'weights': {'lik': 10}, 'late'"),
                LABELED.replace("'late'", "'weight_like': 2, 'late'"),
                LABELED.replace("'late'", "'weight_kg': 2, 'late'"));

        assertThat(result.errors()).containsOnlyKeys(0, 1, 2, 3);
        assertThat(result.errors().get(0)).startsWith("labels.buy: unknown field");
        assertThat(result.events()).isEqualTo(decodeEvents(LABELED).events());
    }

    @Test
    void ignoresUnknownFieldsOfAnyType() {
        String extended = SKIPPED.replace("'author'", "'device': {'user': [1, {}]}, 'version': 2, 'author'");

        assertThat(decodeEvents(extended)).isEqualTo(decodeEvents(SKIPPED));
    }

    @ParameterizedTest
    @CsvSource({"1e6, 2", "1e-44, 1e-44"})
    void weightProductOutsideTheRangeIsInvalid(String weight, String factor) {
        String invalid = LABELED.replace("'weight': 2.5", "'weights': {'like': " + factor + "}, 'weight': " + weight);

        JsonEventDecoder.Result result = decodeEvents(invalid, LABELED);

        assertThat(result.errors()).containsOnlyKeys(0);
        assertThat(result.errors().get(0)).contains("weights.like: times the weight");
    }

    /** A batch that ingest refused would block its Kafka partition. */
    @Test
    void ingestAcceptsTheEventsOfRandomlyDamagedDocuments() {
        var random = new Random(1);
        List<byte[]> documents = Stream.generate(() -> {
                    byte[] document = encodeDocument(random.nextBoolean() ? LABELED : SKIPPED);
                    document[random.nextInt(document.length)] = (byte) random.nextInt();
                    return document;
                })
                .limit(20_000)
                .toList();

        JsonEventDecoder.Result result = decoder.decodeEvents(documents);

        validator.validateEvents(result.events().toBuilder().setBatchId("any").build());
        assertThat(result.errors()).isNotEmpty().hasSize(documents.size() - EventOutcomes.countEvents(result.events()));
    }

    @ParameterizedTest
    @CsvSource({
        "'', 0, 1, source.name",
        "a, 1, 1, source.start_offset",
        "a, -1, 1, source.start_offset",
        "a, 0, -1, source.end_offset"
    })
    void invalidSourceIsRefused(String name, long startOffset, long endOffset, String expectedField) {
        SendEventsRequest request = decodeEvents(SKIPPED).events().toBuilder()
                .setSource(SourceRange.newBuilder()
                        .setName(name)
                        .setStartOffset(startOffset)
                        .setEndOffset(endOffset))
                .build();

        assertThatThrownBy(() -> validator.validateEvents(request)).hasMessageStartingWith(expectedField);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2, -1})
    void rejectedRecordOutsideTheRangeIsRefused(long offset) {
        SendEventsRequest request = decodeEvents(SKIPPED).events().toBuilder()
                .setSource(SourceRange.newBuilder()
                        .setName("a")
                        .setStartOffset(1)
                        .setEndOffset(2)
                        .addRejectedRecords(RejectedRecord.newBuilder().setOffset(offset)))
                .build();

        assertThatThrownBy(() -> validator.validateEvents(request)).hasMessageStartingWith("source.rejected_records");
    }

    @Test
    void excludedOffsetsOfAnOlderSenderAreRefused() {
        var fields = UnknownFieldSet.newBuilder().mergeVarintField(6, 1).build();
        SendEventsRequest request = decodeEvents(SKIPPED).events().toBuilder()
                .setSource(SourceRange.newBuilder().setName("a").setEndOffset(1).setUnknownFields(fields))
                .build();

        assertThatThrownBy(() -> validator.validateEvents(request)).hasMessageStartingWith("source.excluded_offsets");
    }

    @Test
    void fieldsThatExcludedEventsInEarlierReleasesAreRefused() {
        SendEventsRequest request =
                decodeEvents(SKIPPED).events().toBuilder().setBatchId("any").build();
        validator.validateEvents(request);

        assertThatThrownBy(() -> validator.validateEvents(
                        request.toBuilder().setCheckOnly(true).build()))
                .hasMessageStartingWith("check_only");
        assertThatThrownBy(() -> validator.validateEvents(
                        request.toBuilder().addSkippedActions("skip").build()))
                .hasMessageStartingWith("skipped_actions");
    }

    private JsonEventDecoder.Result decodeEvents(String... documents) {
        return decoder.decodeEvents(
                Stream.of(documents).map(JsonEventDecoderTest::encodeDocument).toList());
    }

    private static byte[] encodeDocument(String document) {
        return document.replace('\'', '"').getBytes(UTF_8);
    }
}
