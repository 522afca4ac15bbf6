package dev.tuvalu.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.ImmutableSortedMap;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayOrderTest {
    private static final String TIED_EVENT = "timestamp_ms,user,action\n1650000000000,USER,skip\n";

    private final FakeIngest ingest = new FakeIngest();
    private final List<String> notes = new ArrayList<>();
    private String replayId = "";
    private boolean resumesLegacyReplay;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {TIED_EVENT, "user,action\nUSER,skip\n"})
    void repetitionInAnotherOrderTrainsNothingAgain(String template) throws IOException {
        List<Path> files = writeFiles(template, 1, 2, 1, 3);
        replayFiles(createOrder(files));
        replayFiles(createOrder(files));
        assertThat(notes).isEmpty();

        replayFiles(createOrder(files.reversed()));

        assertThat(ingest.savedUsers).containsExactly(1L, 2L, 1L, 3L);
        assertThat(notes).singleElement().asString().contains("order of their earlier replay");
    }

    @Test
    void ordersEqualFilesByTheirPartitionValues() throws IOException {
        List<Path> files = List.of(writeFile("user=1", "action\nskip\n"), writeFile("user=2", "action\nskip\n"));
        replayFiles(createOrder(files));

        replayFiles(createOrder(files.reversed()));

        assertThat(ingest.savedUsers).containsExactly(1L, 2L);
    }

    @Test
    void anotherReplayIdUsesTheGivenOrder() throws IOException {
        List<Path> files = writeFiles(TIED_EVENT, 1, 2);
        replayFiles(createOrder(files));
        replayId = "second";

        replayFiles(createOrder(files.reversed()));

        assertThat(ingest.savedUsers).containsExactly(1L, 2L, 2L, 1L);
    }

    @Test
    void refusesAConcurrentReplayInAnotherOrder() throws IOException {
        List<Path> files = writeFiles(TIED_EVENT, 1, 2);
        ReplayOrder concurrent = createOrder(files.reversed());
        replayFiles(createOrder(files));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> replayFiles(concurrent))
                .withMessageContaining("concurrent");
        assertThat(ingest.savedUsers).containsExactly(1L, 2L);
    }

    @Test
    void refusedReplayRecordsNoOrder() throws IOException {
        List<Path> files = writeFiles(TIED_EVENT, 1, 2);
        resumesLegacyReplay = true;
        assertThatIOException().isThrownBy(() -> replayFiles(createOrder(files.reversed())));
        resumesLegacyReplay = false;

        replayFiles(createOrder(files));

        assertThat(ingest.savedUsers).containsExactly(1L, 2L);
    }

    private List<Path> writeFiles(String template, int... users) throws IOException {
        var files = new ArrayList<Path>();
        for (int user : users) {
            files.add(writeFile("part-" + files.size(), template.replace("USER", String.valueOf(user))));
        }
        return files;
    }

    private Path writeFile(String directoryName, String text) throws IOException {
        return Files.writeString(
                Files.createDirectory(directory.resolve(directoryName)).resolve("events.csv"), text);
    }

    private ReplayOrder createOrder(List<Path> files) throws IOException {
        return new ReplayOrder(createSettings(), replayId, InputFiles.hashFiles(files));
    }

    private ReplayProgress.Settings createSettings() {
        return new ReplayProgress.Settings(
                directory.resolve("progress"), "", false, Duration.ofHours(1), InstantSource.system(), notes::add);
    }

    private void replayFiles(ReplayOrder order) throws IOException {
        EventSchema schema = TestSchemas.createSchema(List.of("user"), ImmutableSortedMap.of("skip", false));
        try (SortedEvents history = SortedEvents.loadFiles(order.getFiles(), schema, InputOptions.DEFAULTS)) {
            new FileReplayer(history, ingest::saveBatch)
                    .replayEvents(
                            replayId,
                            resumesLegacyReplay,
                            Double.POSITIVE_INFINITY,
                            createSettings(),
                            _ -> order.recordOrder());
        }
    }
}
