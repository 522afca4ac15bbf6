package dev.tuvalu.dataset;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ambiguous files that the readers accept, although they should refuse them. */
class AmbiguousFilesTest {
    private static final EventSchema SCHEMA = TestSchemas.parseSchema("""
            model.features = [user, tags]
            features { user.id_type = string, tags { id_type = string, max_ids = 3, optional = true } }
            """);

    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(value = "One exact long ID clears its whole column", withExceptions = AssertionError.class)
    void refusesRoundedIdsBesideAnExactOne() {
        assertRefusal("""
                user,action
                7301234567890120000,like
                7301234567890130000,like
                7301234567890140000,like
                7301234567890120901,like
                """, false);
    }

    @Test
    @ExpectedToFail(value = "A required last column is assumed to have a value", withExceptions = AssertionError.class)
    void refusesASurplusDelimiterInARowThatLacksItsRequiredLastValue() {
        assertRefusal("action,title,user\nlike,Waves,ann\nlike,Sun, sea,\n", false);
    }

    @Test
    @ExpectedToFail(
            value = "A hyphen is a separator only if its neighbors recur",
            withExceptions = AssertionError.class)
    void refusesListsThatAreJoinedByHyphens() {
        assertRefusal("user,tags,action\nann,surf-jazz,like\nbob,jazz-pasta-surf,like\n", false);
    }

    @Test
    @ExpectedToFail(value = "A later header needs two known names", withExceptions = AssertionError.class)
    void refusesARenamedAndReorderedHeaderEvenWhenSkipping() {
        assertRefusal("user,tags,action\nann,surf,like\ntag_ids,user_id,action\njazz,bob,like\n", true);
    }

    private void assertRefusal(String text, boolean skipInvalid) {
        assertThatIOException().isThrownBy(() -> loadText(text, skipInvalid));
    }

    private void loadText(String text, boolean skipInvalid) throws IOException {
        var options = new InputOptions(
                Map.of(), List.of(), true, skipInvalid, InputOptions.Values.DEFAULTS, InputOptions.Events.DEFAULTS);
        SortedEvents.loadFiles(List.of(Files.writeString(directory.resolve("events"), text)), SCHEMA, options)
                .close();
    }
}
