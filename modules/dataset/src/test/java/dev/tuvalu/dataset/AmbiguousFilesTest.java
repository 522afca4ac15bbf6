package dev.tuvalu.dataset;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Splitter;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ambiguous files that the readers refuse, and similar ordinary files that they accept. */
class AmbiguousFilesTest {
    private static final String FEATURES = """
            model.features = [user, tags]
            features { user.id_type = string, tags { id_type = string, max_ids = 3, optional = true } }
            """;
    private static final EventSchema SCHEMA = TestSchemas.parseSchema(FEATURES);
    private static final EventSchema OBJECTIVES_SCHEMA =
            TestSchemas.parseSchema(FEATURES + "model.objectives = [finish, like]");

    @TempDir
    Path directory;

    private final Random random = new Random(1);

    @Test
    void refusesRoundedIdsBesideAnExactOne() {
        assertRefusal("may have lost digits", """
                user,action
                7301234567890120000,like
                7301234567890130000,like
                7301234567890140000,like
                7301234567890120901,like
                """);
    }

    @ParameterizedTest
    @CsvSource({
        "spreadsheet, 16, 2, after 15 digits",
        "spreadsheet, 19, 50, after 15 digits",
        "shortest, 17, 1, shortest decimals",
        "shortest, 19, 10, shortest decimals",
        "cast, 17, 1, exact values",
        "cast, 19, 1, exact values",
        "cast, 19, 10, exact values"
    })
    void refusesEachKindOfRoundingAmongExactIds(String kind, int digitCount, int period, String expectedMessage) {
        assertRefusal(expectedMessage, formatUsers(3000, index -> {
            long id = drawId(digitCount);
            BigDecimal rounded = switch (kind) {
                case "spreadsheet" -> new BigDecimal(id).round(new MathContext(15));
                case "shortest" -> BigDecimal.valueOf((double) id);
                default -> new BigDecimal((double) id);
            };
            return index % period == 0 ? rounded.toBigInteger() : id;
        }));
    }

    @Test
    void refusesARoundedPartAfterManyExactIds() {
        assertRefusal(
                "after 15 digits",
                formatUsers(50_000, index -> index < 49_800 ? drawId(19) : drawId(19) / 10_000 * 10_000));
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 17, 18, 19})
    void acceptsRandomSequentialAndSnowflakeIds(int digitCount) throws IOException {
        long firstId = drawId(digitCount);
        List<IntFunction<Object>> generators = List.of(
                _ -> drawId(digitCount),
                index -> firstId + index,
                index -> index % 2 == 0 ? firstId / 10_000 * 10_000 : drawId(digitCount),
                _ -> drawId(digitCount) & -4096,
                _ -> (drawId(digitCount) & -4096) + random.nextInt(3),
                index -> drawId(digitCount) / 1000 * 1000 + (index % 20 == 0 ? 1 : 0));
        for (IntFunction<Object> generator : generators) {
            assertThat(loadTexts(formatUsers(10_000, generator)).eventCount()).isEqualTo(10_000);
        }
    }

    @Test
    @ExpectedToFail(value = "Chance explains a few IDs that end in zeros", withExceptions = AssertionError.class)
    void reportsAFewRoundedIdsAmongExactOnes() {
        assertThat(readMessages(
                        formatUsers(3000, index -> index % 1000 == 0 ? drawId(19) / 10_000 * 10_000 : drawId(19))))
                .contains("after 15 digits");
    }

    @Test
    @ExpectedToFail(value = "Lists without a common part look like slugs", withExceptions = AssertionError.class)
    void reportsListsWhosePartsOccurOnce() {
        assertThat(readMessages(formatTags(List.of("surf-jazz", "pasta-yoga", "chess-golf"))))
                .contains("--list-separator");
    }

    @Test
    void judgesTheIdsOfAllPartitionsTogether() throws IOException {
        String[] texts = new String[50];
        for (int index = 0; index < texts.length; index++) {
            texts[index] = formatUsers(1, _ -> drawId(19));
        }
        texts[7] = formatUsers(3, _ -> 7301234567890120000L);
        assertThat(loadTexts(texts).eventCount()).isEqualTo(52);

        for (int index = 0; index < texts.length; index++) {
            texts[index] = formatUsers(1, _ -> drawId(18) / 1000 * 1000);
        }
        assertRefusal("50 of 50", texts);
    }

    @Test
    void refusesASurplusDelimiterInARowThatLacksItsRequiredLastValue() {
        String text = "action,title,user\nlike,Waves,ann\nlike,Sun, sea,\n";

        assertThatIOException().isThrownBy(() -> loadTexts(false, text)).withMessageContaining("line 3 has 4 values");
    }

    @Test
    void acceptsATrailingDelimiterAfterAValueThatFitsNoEarlierColumn() throws IOException {
        assertThat(loadTexts("action,user\nlike,ann\nlike,bob,\n").eventCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "surf-jazz%jazz-pasta-surf",
                "surf_jazz%jazz_pasta%pasta_surf",
                "[surf.jazz]%[jazz.surf]",
                "surf/jazz%jazz/surf%live set%hip hop%new york"
            })
    void refusesListsWhosePartsOccurInBothPositions(String column) {
        assertRefusal("--list-separator", formatTags(Splitter.on('%').splitToList(column)));
    }

    @Test
    void acceptsUuidsAndSlugsInAListColumn() throws IOException {
        List<String> uuids = IntStream.range(0, 1000)
                .mapToObj(_ -> new UUID(random.nextLong(), random.nextLong()).toString())
                .toList();
        for (List<String> column : List.of(
                uuids,
                List.of("de-de", "fr-fr", "en-us"),
                List.of("hip-hop", "trip-hop", "indie-pop", "pop-rock", "hard-rock", "rock-and-roll", "sci-fi"),
                List.of("pop-rock", "rock-pop", "pop-rock hip-hop"))) {
            assertThat(loadTexts(formatTags(column)).eventCount()).isEqualTo(column.size());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user,tags,action\nann,surf,like\ntag_ids,user_id,action\njazz,bob,like\n",
                "user,tags,action,day\nann,surf,like,Mon\nt,u,kind,day\njazz,bob,like,Tue\n",
                "user,tags,action\n1,2,like\ntag_ids,uid,event\n3,4,like\n"
            })
    void refusesARenamedAndReorderedHeaderEvenWhenSkipping(String text) {
        assertRefusal("line 3 is a header that lacks", text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bob,jazz,oops", "NULL,user,like", "Total,,", "user,7,oops"})
    void skipsAnInvalidRowThatIsNoHeader(String row) throws IOException {
        assertThat(loadTexts("user,tags,action\nann,surf,like\n" + row).skippedCount())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user,tags,action\nann,x,like%user,tags,topics,action\nann,x,y,like",
                "user,tags,topics,action\nann,x,x,like",
                "user,tags,topics,action\nann,x,,like\nann,,x,like",
                "{'user':'ann','tags':'x','topics':'x','action':'like'}",
                "{'user':'ann','tags':['x'],'action':'like'}\n{'user':'ann','topics':['x'],'action':'like'}"
            })
    void refusesARenamedColumnAlthoughAFileHasBothNames(String earlierFiles) {
        assertRefusal(
                "lacks the columns [tags]",
                (earlierFiles.replace('\'', '"') + "%user,topics,action\nbob,x,like").split("%"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user,tags,action,target\nann,surf,like,clip\nann,jazz,follow,user\n",
                "timestamp,user,action,target\n2024-01-01,bob,follow,user\n2024-01-02,ann,like,clip\n"
            })
    void skipsAnUnknownActionBesideAValueThatEqualsAColumnName(String text) throws IOException {
        assertThat(loadTexts(text).skippedCount()).isEqualTo(1);
    }

    @Test
    void refusesAQuotedIdAfterASpaceButNotAnUnusedValue() throws IOException {
        assertRefusal("line 2, column 2 has a space before its opening quote", "action, user\nlike, \"ann\"\n");
        assertThat(loadTexts("action, user, title\nlike, ann, \"Waves\"\n").eventCount())
                .isEqualTo(1);
    }

    @Test
    void acceptsAQuotedValueThatBeginsWithASpaceAndAQuote() throws IOException {
        assertThat(loadTexts(false, "action,user\nlike,\" \"\"ann\"\"\"\n").eventCount())
                .isEqualTo(1);
        assertRefusal("has a space before its opening quote", "action,user\n\"like\", \"ann\"\n");
    }

    @Test
    void acceptsAnAddedColumnBesideUnusedOnes() throws IOException {
        assertThat(loadTexts(
                                "user,page,remark,action\nann,home,,like",
                                "user,tags,page,remark,action\nann,x,home,,like")
                        .eventCount())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"user,like,late\nann,1,1", "user,like,late,button\nann,1,true,heart"})
    void acceptsSwipesAndAFileOfLateLabelsWithUnusedColumns(String lateFile) throws IOException {
        SortedEvents.Summary summary =
                loadTexts(OBJECTIVES_SCHEMA, false, "user,finish,like,is_muted\nann,1,0,1\nbob,0,0,0", lateFile);

        assertThat(summary.eventCount()).isEqualTo(3);
        assertThat(summary.lateCount()).isEqualTo(1);
        assertThat(summary.notices()).anyMatch(notice -> notice.contains("[late]") && notice.contains("is_muted"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user,like,late\nann,0,0\nann,1,1%user,like,delayed\nbob,0,0\nbob,1,1",
                "{'user':'ann','like':0}\n{'user':'ann','like':1,'late':true}%user,like,delayed\nbob,1,1",
                "user,tags,like\nann,x,0%user,topics,like,late\nann,x,1,1"
            })
    void refusesARenamedColumnBesideLateLabels(String files) {
        assertThatIOException()
                .isThrownBy(() -> loadTexts(
                        OBJECTIVES_SCHEMA, false, files.replace('\'', '"').split("%")))
                .withMessageContaining("instead; rename them");
    }

    /** Returns the error, or else the notes. */
    private String readMessages(String text) {
        try {
            return loadTexts(text).notices().toString();
        } catch (IOException error) {
            return error.toString();
        }
    }

    private long drawId(int digitCount) {
        long scale = (long) Math.pow(10, digitCount - 1);
        return random.nextLong(2 * scale, 9 * scale);
    }

    private static String formatUsers(int rowCount, IntFunction<Object> ids) {
        return IntStream.range(0, rowCount)
                .mapToObj(index -> ids.apply(index) + ",like\n")
                .collect(joining("", "user,action\n", ""));
    }

    private static String formatTags(List<String> column) {
        return column.stream().map("ann,%s,like\n"::formatted).collect(joining("", "user,tags,action\n", ""));
    }

    private void assertRefusal(String expectedMessage, String... texts) {
        assertThatIOException().isThrownBy(() -> loadTexts(texts)).withMessageContaining(expectedMessage);
    }

    private SortedEvents.Summary loadTexts(String... texts) throws IOException {
        return loadTexts(true, texts);
    }

    private SortedEvents.Summary loadTexts(boolean skipInvalid, String... texts) throws IOException {
        return loadTexts(SCHEMA, skipInvalid, texts);
    }

    private SortedEvents.Summary loadTexts(EventSchema schema, boolean skipInvalid, String... texts)
            throws IOException {
        var options = new InputOptions(
                Map.of(), List.of(), true, skipInvalid, InputOptions.Values.DEFAULTS, InputOptions.Events.DEFAULTS);
        var files = new ArrayList<Path>();
        for (String text : texts) {
            files.add(Files.writeString(directory.resolve("part-" + files.size()), text));
        }
        try (var events = SortedEvents.loadFiles(files, schema, options)) {
            return events.getSummary();
        }
    }
}
