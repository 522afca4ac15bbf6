package dev.tuvalu.kafka;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.CodedOutputStream;
import dev.tuvalu.api.Limits;
import dev.tuvalu.kafka.DeadLetterId.Origin;
import dev.tuvalu.kafka.proto.ConsumerState;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The dead letters that one partition has had, in bounded space. Per origin it lists the latest ones, and represents the earlier
 * ones by their highest offset and version. That is exact, because the {@link DeadLetterWriter} reorders first copies by less than
 * the length of that list. Of an unordered origin it knows only the listed ones. Origins that differ only in their later runs have
 * copies of the same records, so each of them covers only the offsets from its lowest one on. Not thread-safe.
 */
final class DeadLetterIndex {
    /** Shared by the origins. Up to this distance, the order of the records does not matter. */
    static final int LISTED_ID_COUNT = 4096;

    /** Two writers of one origin can divide its records into different chunks. */
    private static final int MAX_DISORDER_PER_DEPTH = 2 * DeadLetterWriter.MAX_WRITES_IN_FLIGHT;

    private record Position(long offset, long version) {}

    private static final class Window {
        private final Set<Position> latest = new LinkedHashSet<>();
        private Position floor = new Position(-1, -1);
        private long lowestOffset;

        Window(long lowestOffset) {
            this.lowestOffset = lowestOffset;
        }

        /** A later version at an offset below the floor is that of a log which was truncated or created again. */
        boolean containsPosition(Position position, boolean isOrdered) {
            boolean isBelowFloor = isOrdered
                    && position.offset() >= lowestOffset
                    && position.offset() <= floor.offset()
                    && position.version() <= floor.version();
            return isBelowFloor || listsPosition(position);
        }

        boolean listsPosition(Position position) {
            return latest.contains(new Position(position.offset(), 0)) || latest.contains(position);
        }

        void addPosition(Position position) {
            lowestOffset = Math.min(lowestOffset, position.offset());
            latest.add(position);
        }

        /** Moves positions below the floor by ascending offset, which is their order apart from {@code maxDisorder} neighbors. */
        void limitSize(long maxSize, long maxDisorder) {
            while (latest.size() > Math.max(maxSize, maxDisorder)) {
                Position lowest = latest.stream()
                        .limit(maxDisorder)
                        .min(Comparator.comparingLong(Position::offset))
                        .orElseThrow();
                latest.remove(lowest);
                floor = new Position(lowest.offset(), Math.max(lowest.version(), floor.version()));
            }
        }
    }

    private final SequencedMap<Origin, Window> windows = new LinkedHashMap<>();

    /** The keys of {@link #windows}, by their value without the later runs. */
    private final SetMultimap<Origin, Origin> originsByBase = LinkedHashMultimap.create();

    DeadLetterIndex(ConsumerState state) {
        for (ConsumerState.Origin origin : state.getOriginsList()) {
            var window = new Window(origin.getLowestOffset());
            window.floor = new Position(origin.getFloorOffset(), origin.getFloorVersion());
            var position = new Position(0, 0);
            for (int index = 0; index < origin.getOffsetDeltasCount(); index++) {
                position = new Position(
                        position.offset() + origin.getOffsetDeltas(index),
                        position.version() + origin.getVersionDeltas(index));
                window.latest.add(position);
            }
            putWindow(
                    new Origin(
                            origin.getTopic(),
                            origin.getPartition(),
                            origin.getGroup(),
                            origin.getDepth(),
                            origin.getRunId(),
                            origin.getLaterRunsHash()),
                    window);
        }
    }

    /** Returns false for a further copy. */
    boolean addId(DeadLetterId id) {
        var position = new Position(id.offset(), id.version());
        for (Origin origin : originsByBase.get(id.origin().clearLaterRuns())) {
            Window window = Objects.requireNonNull(windows.get(origin));
            if (window.containsPosition(position, origin.isOrdered())) {
                windows.putLast(origin, window);
                return false;
            }
        }
        // Format version 1 has no lowest offset, and its origins have no later runs.
        Window window = Objects.requireNonNullElseGet(
                windows.get(id.origin()), () -> new Window(id.origin().laterRunsHash() == 0 ? 0 : id.offset()));
        window.addPosition(position);
        putWindow(id.origin(), window);
        return true;
    }

    /** Returns whether {@code id} is among the latest ones, and not only below a floor. */
    boolean listsId(DeadLetterId id) {
        return originsByBase.get(id.origin().clearLaterRuns()).stream()
                .map(windows::get)
                .anyMatch(window -> window.listsPosition(new Position(id.offset(), id.version())));
    }

    /** Returns whether one of the latest IDs has the origin and the offset of {@code id}. */
    boolean listsOffset(DeadLetterId id) {
        Window window = windows.get(id.origin());
        return window != null && window.latest.stream().anyMatch(position -> position.offset() == id.offset());
    }

    /** Omits the least recently read origins beyond the size limit of a source's state. */
    List<ConsumerState.Origin> encodeOrigins() {
        var origins = new ArrayDeque<ConsumerState.Origin>();
        long sizeBytes = ConsumerStates.MAX_SPANS_BYTES;
        for (var entry : windows.reversed().entrySet()) {
            entry.getValue()
                    .limitSize(
                            LISTED_ID_COUNT / windows.size(),
                            (long) MAX_DISORDER_PER_DEPTH
                                    * Math.max(1, entry.getKey().depth()));
            ConsumerState.Origin origin = encodeOrigin(entry.getKey(), entry.getValue());
            int originBytes = CodedOutputStream.computeMessageSize(ConsumerState.ORIGINS_FIELD_NUMBER, origin);
            if (sizeBytes + originBytes <= Limits.MAX_SOURCE_STATE_BYTES) {
                sizeBytes += originBytes;
                origins.addFirst(origin);
            }
        }
        return List.copyOf(origins);
    }

    private void putWindow(Origin origin, Window window) {
        windows.putLast(origin, window);
        originsByBase.put(origin.clearLaterRuns(), origin);
    }

    private static ConsumerState.Origin encodeOrigin(Origin origin, Window window) {
        var encoded = ConsumerState.Origin.newBuilder()
                .setTopic(origin.topic())
                .setPartition(origin.partition())
                .setGroup(origin.group())
                .setDepth(origin.depth())
                .setRunId(origin.runId())
                .setLaterRunsHash(origin.laterRunsHash())
                .setLowestOffset(window.lowestOffset)
                .setFloorOffset(window.floor.offset())
                .setFloorVersion(window.floor.version());
        var previous = new Position(0, 0);
        for (Position position : window.latest) {
            encoded.addOffsetDeltas(position.offset() - previous.offset())
                    .addVersionDeltas(position.version() - previous.version());
            previous = position;
        }
        return encoded.build();
    }
}
