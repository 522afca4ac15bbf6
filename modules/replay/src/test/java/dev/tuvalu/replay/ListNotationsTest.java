package dev.tuvalu.replay;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Splitter;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists in text. In the parameters, {@code %} separates the rows of a column, and the expected IDs. */
class ListNotationsTest {
    private static final Splitter PARAMETERS = Splitter.on('%').omitEmptyStrings();

    @TempDir
    Path directory;

    private List<String> notices = List.of();

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            ['surf' 'live set']                    => surf%live set
            `['surf' None\n "chef's" nan]`         => surf%chef's
            [None 'surf']%[None None]%[None]       => surf
            ['surf', None, nan]                    => surf
            ['chef\\'s', pasta, NULL, 'a, b']      => chef's%pasta%a, b
            {jazz,"live \\"set\\"",NULL,chef's}    => jazz%live "set"%chef's
            [surf, null]%[live set]                => surf%live set
            ['caf\\xe9', "\\u00e9\\\\"]            => café%é\\
            ('surf',)%()%('a', 'b')                => surf%a%b
            set()%{'surf'}%frozenset({'a'})        => surf%a
            character(0)%c("a", NA, "b")%surf      => a%b%surf
            [np.str_('a'), np.str_('b')]           => a%b
            array(['a', 'b'], dtype=object)        => a%b
            WrappedArray(a, b)                     => a%b
            sci-fi%c++%node.js%chef's              => sci-fi%c++%node.js%chef's
            genre:jazz r&b%genre:pop               => genre:jazz%r&b%genre:pop
            rock pop%rock-pop%Mercury_(planet)     => rock%pop%rock-pop%Mercury_(planet)
            """)
    void readsAKnownNotation(String column, String expectedIds) throws IOException {
        assertThat(readIds("string", column, null)).isEqualTo(hashIds(expectedIds));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[surf pasta]%[surf]",
                "{surf pasta}",
                "[surf;pasta]",
                "surf/pasta%jazz",
                "surf::pasta",
                "surf / pasta",
                "surf\u0002pasta",
                "surf\npasta",
                "surf\u00A0pasta",
                "surf-pasta%pasta-surf%surf%pasta",
                "surf/pasta%pasta/surf%surf%pasta%live set",
                "Vector(surf)",
                "(surf pasta)",
                "'surf' 'pasta'",
                "['surf'",
                "[['surf'], ['pasta']]",
                "[[surf], [pasta]]",
                "{'surf': 1}",
                "['surf' pasta]",
                "[b'surf']",
                "['surf' ... 'pasta']",
                "[surf, None]",
                "[None]%[surf, pasta]",
                "[nan, 'a,b']%[surf]",
                "[NaN, 'a,b', surf]",
                "live set%c(\"live set\", \"jazz\")",
                "{NA,\"live set\"}",
                "['live set', N/A]"
            })
    void refusesAnUnknownOrAmbiguousNotation(String column) {
        assertThatIOException()
                .isThrownBy(() -> readIds("string", column, null))
                .withMessageContaining("line 2, column 2 (tags)");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            [None, 'a,b']%[nan, 'it\\'s', NULL]%[None, jazz] => None%a,b%nan%it's%None%jazz
            ['surf', None]%["chef's", nan]                   => surf%chef's
            """)
    void readsNoneAsAVerbatimIdUnlessTheQuotesArePythons(String column, String expectedIds) throws IOException {
        assertThat(readIdsWithOptions("string", column, new InputOptions.Values(Set.of(), null, true)))
                .isEqualTo(hashIds(expectedIds));
    }

    @ParameterizedTest
    @ValueSource(strings = {"[None]%[jazz]", "[None, 'a,b']%[jazz]"})
    void advisesVerbatimIdsIfThatReadsNoneAsAnId(String column) throws IOException {
        assertThatIOException()
                .isThrownBy(() -> readIds("string", column, null))
                .withMessageContaining("--verbatim-ids");
        assertThat(readIdsWithOptions("string", column, new InputOptions.Values(Set.of(), null, true)))
                .containsAll(hashIds("None"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void advisesOnlyANamedNullForNoneBesidePythonQuotes(boolean verbatimIds) throws IOException {
        String column = "['surf', None]%[jazz]";

        assertThatIOException()
                .isThrownBy(() ->
                        readIdsWithOptions("string", column, new InputOptions.Values(Set.of(), null, verbatimIds)))
                .withMessageContaining("--null")
                .withMessageNotContaining("--verbatim-ids");
        assertThat(readIdsWithOptions("string", column, new InputOptions.Values(Set.of("None"), null, verbatimIds)))
                .isEqualTo(hashIds("surf%jazz"));
    }

    @Test
    void notesAnOmittedNoneUnlessItIsANamedNull() throws IOException {
        assertThat(readIds("string", "[None]%['a,b', nan]%['surf', null]", null))
                .isEqualTo(hashIds("a,b%surf"));
        assertThat(notices).anyMatch(notice -> notice.contains("None or nan is read as a missing value: 2"));

        var values = new InputOptions.Values(Set.of("None"), null, false);
        assertThat(readIdsWithOptions("string", "[None]%[surf]", values)).isEqualTo(hashIds("surf"));
        assertThat(notices).noneMatch(notice -> notice.contains("None"));
    }

    @Test
    void splitsOnlyAtANamedSeparator() throws IOException {
        assertThat(readIds("string", "[live set]", ' ')).isEqualTo(hashIds("live%set"));
        assertThat(readIds("string", "[live set]", ',')).isEqualTo(hashIds("live set"));
        assertThat(readIds("string", "live set%c(\"a\", \"b\")", ',')).isEqualTo(hashIds("live set%a%b"));
        assertThat(readIds("string", "a/b", ' ')).isEqualTo(hashIds("a/b"));
        assertThat(readIds("string", "(no genre)%a|b", '|')).isEqualTo(hashIds("(no genre)%a%b"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"[ 1. nan  2.]", "{1,NULL,2}", "(1, 2)", "[np.int64(1), None, np.int64(2)]", "set()%c(1, 2)"})
    void readsAListOfIntegers(String column) throws IOException {
        assertThat(readIds("integer", column, null)).containsExactly(1L, 2L);
    }

    private static List<Long> hashIds(String ids) {
        return StringIds.hashIds(PARAMETERS.splitToList(ids));
    }

    private List<Long> readIds(String idType, String column, @Nullable Character separator) throws IOException {
        return readIdsWithOptions(idType, column, new InputOptions.Values(Set.of(), separator, false));
    }

    private List<Long> readIdsWithOptions(String idType, String column, InputOptions.Values values) throws IOException {
        EventSchema schema = TestSchemas.parseSchema(
                "model.features = [user, tags], features.tags { max_ids = 5, id_type = %s }".formatted(idType));
        String rows = PARAMETERS
                .splitToStream(column)
                .map(list -> "1,\"%s\",like\n".formatted(list.replace("\"", "\"\"")))
                .collect(joining());
        Path file = Files.writeString(directory.resolve("events"), "user,tags,action\n" + rows);
        var options = new InputOptions(Map.of(), List.of(), true, false, values, InputOptions.Events.DEFAULTS);
        try (var events = SortedEvents.loadFiles(List.of(file), schema, options)) {
            notices = events.getSummary().notices();
            return ReplayedBatches.listBatches(events).getFirst().getColumns(1).getIdsList();
        }
    }
}
