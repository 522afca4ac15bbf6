package dev.tuvalu.replay;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.FileSync;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Records in a local file the actions with which a replay first read its input. They decide which rows are valid, and which action
 * a binary label stands for. With other actions, a repetition would have other batch IDs and train the saved events again.
 */
public final class ReplayActions {
    /** Contains the format version. The file is a serialized {@link Topology} with only {@code action_labels}. */
    private static final String FILE_SUFFIX = ".v1.actions";

    private final ReplayProgress.Settings settings;
    private final Path file;

    /** The input files' {@code contentHashes} identify the replay together with {@code replayId}. */
    public ReplayActions(ReplayProgress.Settings settings, String replayId, Iterable<HashCode> contentHashes) {
        this.settings = settings;
        String key = Hashing.combineUnordered(contentHashes) + replayId;
        file = settings.directory().resolve(Hashing.murmur3_128().hashUnencodedChars(key) + FILE_SUFFIX);
    }

    /** Returns {@code current} with the recorded actions, if there are any. */
    public EventSchema selectSchema(EventSchema current) throws IOException {
        if (!Files.exists(file)) {
            return current;
        }
        Map<String, Boolean> recorded = readActions();
        Set<String> invertedNames = Maps.difference(recorded, current.actionLabels())
                .entriesDiffering()
                .keySet();
        checkArgument(
                invertedNames.isEmpty(),
                "Nothing was sent, because the labels of the actions %s have changed since an earlier replay of this input."
                        + " Replay a file with the remaining events, or pass a new --replay-id to train all events again",
                invertedNames);
        var schema = new EventSchema(
                current.features(), ImmutableSortedMap.copyOf(recorded), current.objectives(), current.maxEvents());
        if (!schema.equals(current)) {
            settings.printNote()
                    .accept(
                            "The input is read with the actions of its earlier replay, %s. A new --replay-id uses the current ones, and trains all events again"
                                    .formatted(schema.getActionNames()));
        }
        return schema;
    }

    /** Returns the actions that {@code current} lacks. {@code selected} is the result of {@link #selectSchema}. */
    public static Set<String> findRemovedActions(EventSchema selected, EventSchema current) {
        return Sets.difference(
                        selected.actionLabels().keySet(), current.actionLabels().keySet())
                .immutableCopy();
    }

    /** Must directly precede the first batch, so that a run which sends nothing does not decide the actions of later ones. */
    public void prepareSending(
            SortedEvents history, long acknowledgedEventCount, EventSchema current, Set<String> skippedActions)
            throws IOException {
        checkRemainingEvents(
                history,
                acknowledgedEventCount,
                Sets.union(current.actionLabels().keySet(), skippedActions));
        if (history.getSummary().eventCount() > 0) {
            recordActions(history.getSchema());
        }
    }

    /** Ingest would refuse each batch with an action that {@code acceptedNames} lacks, and save the batches between those. */
    private static void checkRemainingEvents(
            SortedEvents history, long acknowledgedEventCount, Set<String> acceptedNames) throws IOException {
        List<String> names = history.getSchema().getActionNames();
        if (acceptedNames.containsAll(names)) {
            return;
        }
        Set<String> removedNames = new TreeSet<>();
        var eventIndex = new AtomicLong();
        history.forEachEvent("Checking", event -> {
            if (eventIndex.getAndIncrement() >= acknowledgedEventCount
                    && event.getOutcome().actionIndex() >= 0) {
                removedNames.add(names.get(event.getOutcome().actionIndex()));
            }
        });
        removedNames.removeAll(acceptedNames);
        if (!removedNames.isEmpty()) {
            throw new IOException(
                    ("Nothing was sent. An earlier replay of this input saved at least its first %d events in time order, and later ones have the"
                                    + " actions %s, which the cluster no longer has. Add them to its configuration until this command has finished,"
                                    + " or pass --skip-invalid to skip those events")
                            .formatted(acknowledgedEventCount, removedNames));
        }
    }

    private Map<String, Boolean> readActions() throws IOException {
        return Topology.parseFrom(Files.readAllBytes(file)).getActionLabelsMap();
    }

    private void recordActions(EventSchema schema) {
        try {
            checkArgument(
                    !Files.exists(file) || readActions().equals(schema.actionLabels()),
                    "Nothing was sent, because a concurrent replay reads the same files with other actions. Run the command again");
            Path temporaryFile = Files.createTempFile(FileSync.createDirectories(settings.directory()), null, null);
            Topology actions = Topology.newBuilder()
                    .putAllActionLabels(schema.actionLabels())
                    .build();
            FileSync.syncPath(Files.write(temporaryFile, actions.toByteArray()));
            Files.move(temporaryFile, file, ATOMIC_MOVE);
            FileSync.syncPath(settings.directory());
        } catch (IOException error) {
            settings.printNote()
                    .accept(
                            "The actions cannot be recorded in %s, so repeating this command after they have changed could train its events twice: %s"
                                    .formatted(settings.directory(), error));
        }
    }
}
