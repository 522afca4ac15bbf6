package dev.tuvalu.replay;

import static dev.tuvalu.replay.ReplayIdentity.FIRST_OFFSET;

import com.google.common.collect.Maps;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.dataset.EventSchema;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Reads and starts the sources of one replay. Invariants:
 *
 * <ul>
 *   <li>A source starts with a batch without events, which stores the order's checksum as its epoch. Only one such batch
 *       is saved, so the first source decides the order among concurrent runs.
 *   <li>Every source is started before any event is sent. So the limit of sources refuses a replay as a whole, and an
 *       absent source beside one with events was removed or lost.
 * </ul>
 */
final class ReplayOffsets {
    private final ReplayCluster cluster;
    private final EventSchema schema;
    private final ReplayIdentity identity;
    private Map<String, Source> sources = Map.of();

    ReplayOffsets(ReplayCluster cluster, EventSchema schema, ReplayIdentity identity) {
        this.schema = schema;
        this.cluster = cluster;
        this.identity = identity;
    }

    /** Returns 0 for an absent source. The value is that of the latest {@link #readSources}. */
    long getOffset(String sourceName) {
        return sources.getOrDefault(sourceName, Source.getDefaultInstance()).getOffset();
    }

    Set<String> listSourceNames() {
        return sources.keySet();
    }

    boolean isFinished() {
        return identity.sourceNames().stream().allMatch(name -> getOffset(name) >= identity.endOffset());
    }

    void readSources() {
        sources = Maps.uniqueIndex(cluster.listSources().getSourcesList(), Source::getName);
    }

    /** Requires a preceding {@link #readSources}. Afterwards every offset refers to the order of this run. */
    void startSources(boolean allowsLostOffsets) throws IOException {
        if (!allowsLostOffsets) {
            checkNoOffsetIsLost();
        }
        checkOrder();
        List<String> names = identity.sourceNames();
        startGroup(names.subList(0, 1));
        startGroup(names.subList(1, names.size()));
    }

    /** Returns the error for a run that finds an offset below one that the cluster has acknowledged to it. */
    static IOException createRewindError() {
        return new IOException(
                "An offset of this replay was moved back or removed while it ran, as by \"tuvalu restore"
                        + " --rewind-sources\", \"tuvalu recover\" or \"tuvalu sources\". Run the command again to continue at the cluster's offsets");
    }

    private void startGroup(List<String> names) throws IOException {
        List<String> newNames =
                names.stream().filter(name -> getOffset(name) == 0).toList();
        if (newNames.isEmpty()) {
            return;
        }
        for (String name : newNames) {
            startSource(name);
        }
        readSources();
        checkOrder();
        if (newNames.stream().anyMatch(name -> getOffset(name) == 0)) {
            throw createRewindError();
        }
    }

    private void startSource(String name) throws IOException {
        var range = SourceRange.newBuilder()
                .setName(name)
                .setEndOffset(FIRST_OFFSET)
                .setEpoch(identity.orderChecksum());
        if (name.equals(identity.sourceNames().getFirst())) {
            range.setState(identity.summary().encodeState()).setStateSurvivesRewind(true);
        }
        try {
            cluster.sendBatch(EventEncoder.encodeEvents(schema, List.of())
                    .setSource(range)
                    .build());
        } catch (TuvaluException error) {
            if (error.getCode() != ErrorCode.TOO_LARGE) {
                throw error;
            }
            throw new IOException(
                    ("No event was sent, because the cluster cannot store this replay's offsets (%s). Remove those of replays"
                                    + " that will not be repeated, with \"tuvalu sources --remove\"")
                            .formatted(error.getMessage()),
                    error);
        }
    }

    /** {@code tuvalu sources --set} leaves a source without an epoch. */
    private void checkOrder() throws IOException {
        for (String name : identity.sourceNames()) {
            Source source = sources.getOrDefault(name, Source.getDefaultInstance());
            if (source.getOffset() > 0 && source.hasEpoch() && source.getEpoch() != identity.orderChecksum()) {
                throw new IOException(
                        "No event was sent, because an unfinished replay of the same events has read them in another order."
                                + " Name the files in the order of that replay, or pass a new --replay-id to train all events again");
            }
        }
    }

    private void checkNoOffsetIsLost() throws IOException {
        boolean hasEvents = identity.sourceNames().stream().anyMatch(name -> getOffset(name) > FIRST_OFFSET);
        if (hasEvents && findAbsentSource().isPresent()) {
            // The partitions are listed concurrently, so the first list may predate the start of that source.
            readSources();
        }
        Optional<String> absentName = findAbsentSource();
        if (absentName.isEmpty()) {
            return;
        }
        if (hasEvents) {
            throw new IOException(
                    ("No event was sent. This input was replayed before, but the offset of its source %s was"
                                    + " removed or lost. --allow-lost-offsets trains all events of each source without an offset")
                            .formatted(absentName.get()));
        }
        Optional<Instant> repairTime = SourceNames.findUnknownOffsetsTime(sources.values().stream()
                        .filter(source -> SourceNames.isLostOffsetsMarker(source.getName()))
                        .toList())
                .filter(time -> identity.firstTimestampMillis() < time.toEpochMilli());
        if (repairTime.isPresent()) {
            throw new IOException(
                    ("No event was sent. \"tuvalu recover\" lost offsets before %s, so the cluster cannot tell"
                                    + " whether it has trained this input. If it has not, pass --allow-lost-offsets")
                            .formatted(repairTime.get()));
        }
    }

    private Optional<String> findAbsentSource() {
        return identity.sourceNames().stream()
                .filter(name -> !sources.containsKey(name))
                .findFirst();
    }
}
