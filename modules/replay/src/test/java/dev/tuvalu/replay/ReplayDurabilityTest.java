package dev.tuvalu.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.hash.HashCode;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Observes the order of a replay's fsync calls and batches with JDK Flight Recorder. */
class ReplayDurabilityTest {
    static final class BatchEvent extends jdk.jfr.Event {}

    @TempDir
    Path directory;

    @Test
    void syncsItsStateBeforeEachBatch() throws IOException {
        Path recordingFile = directory.resolve("recording.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.enable(BatchEvent.class);
            recording.start();
            replayTwoBatches();
            recording.stop();
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile).stream()
                        .filter(event -> event.getThread().getJavaThreadId()
                                == Thread.currentThread().threadId())
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                        .map(this::describeEvent))
                .containsExactly(
                        "sync /",
                        "sync /state",
                        "sync /state/NAME.tmp",
                        "sync /state",
                        "sync /state/NAME.v1.order",
                        "sync /state",
                        "sync /state/NAME",
                        "send",
                        "sync /state/NAME",
                        "send",
                        "sync /state/NAME");
    }

    private String describeEvent(RecordedEvent event) {
        if (!event.hasField("path")) {
            return "send";
        }
        Path path = directory.relativize(Path.of(event.getString("path")));
        return "sync /" + path.toString().replaceFirst("/\\p{XDigit}+", "/NAME");
    }

    private void replayTwoBatches() throws IOException {
        List<Path> files = List.of(
                Files.writeString(directory.resolve("a.csv"), "user,action\n" + "1,skip\n".repeat(500)),
                Files.writeString(directory.resolve("b.csv"), "user,action\n2,skip\n"));
        var settings = new ReplayProgress.Settings(
                directory.resolve("state"), "", false, Duration.ZERO, InstantSource.system(), Assertions::fail);
        Map<Path, HashCode> hashes = InputFiles.hashFiles(files);
        EventSchema schema = TestSchemas.createSchema(List.of("user"), ImmutableSortedMap.of("skip", false));
        try (SortedEvents history = SortedEvents.loadFiles(files, schema, InputOptions.DEFAULTS)) {
            new FileReplayer(history, ReplayDurabilityTest::sendBatch)
                    .replayEvents("", false, Double.POSITIVE_INFINITY, settings, eventCount -> {
                        new ReplayActions(settings, "", hashes.values())
                                .prepareSending(history, eventCount, schema, Set.of());
                        new ReplayOrder(settings, "", hashes).recordOrder();
                    });
        }
    }

    private static CompletableFuture<FileReplayer.Delivery> sendBatch(SendEventsRequest unusedBatch) {
        new BatchEvent().commit();
        return CompletableFuture.completedFuture(FileReplayer.Delivery.SAVED);
    }
}
