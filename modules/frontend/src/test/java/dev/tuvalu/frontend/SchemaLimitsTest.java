package dev.tuvalu.frontend;

import static dev.tuvalu.frontend.ServerFixture.EVENT;
import static dev.tuvalu.frontend.ServerFixture.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaLimitsTest {
    @ParameterizedTest
    @CsvSource({"16, 50000, 10000, 50000", "256, 9781, 9781, 9039"})
    void acceptsEachCallAtItsLimitAndRefusesOneMoreElement(
            int dimension, int maxEvents, int maxCandidates, int maxRowIds, @TempDir Path directory) throws Exception {
        try (var fixture = new ServerFixture(directory, Map.of("model.dimension", dimension))) {
            assertLimit(fixture, "/v1/events", "{'batch_id': 'b', 'events': [%s]}", EVENT, maxEvents);
            assertLimit(
                    fixture,
                    "/v1/score",
                    "{'user': 1, 'candidates': [%s]}",
                    "{'clip': 2, 'author': 3, 'category': 4}",
                    maxCandidates);
            assertLimit(fixture, "/v1/rows", "{'feature': 'user', 'ids': [%s]}", "1", maxRowIds);
        }
    }

    @Test
    void limitsRequestsByTheActualLengthsOfTheirLists(@TempDir Path directory) throws Exception {
        try (var fixture =
                new ServerFixture(directory, Map.of("model.dimension", 256, "features.category.max_ids", 512))) {
            // 39,125 IDs fit. Full lists would allow 75 events.
            String value = "'clip': 2, 'author': 3, 'category': [1, 2, 3, 4, 5, 6, 7]";
            assertLimit(
                    fixture,
                    "/v1/events",
                    "{'batch_id': 'b', 'events': [%s]}",
                    "{'user': 1, 'action': 'view', " + value + "}",
                    3912);
            assertLimit(fixture, "/v1/score", "{'user': 1, 'candidates': [%s]}", "{" + value + "}", 4347);
        }
    }

    private static void assertLimit(ServerFixture fixture, String path, String template, String element, int limit)
            throws Exception {
        String elements = String.join(",", Collections.nCopies(limit, element));
        assertThat(fixture.postJson(path, template.replace("%s", elements)).statusCode())
                .isEqualTo(200);
        assertError(fixture.postJson(path, template.replace("%s", elements + "," + element)), 413, "TOO_LARGE", "");
    }
}
