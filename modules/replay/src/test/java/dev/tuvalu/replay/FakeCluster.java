package dev.tuvalu.replay;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.data.DeletionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Applies the rules of {@link SourceRange}. It keeps no fingerprints, like a cluster after its retry horizon. */
final class FakeCluster implements ReplayCluster {
    final NavigableMap<String, Source> sources = new TreeMap<>();

    /** The saved batches that have events. */
    final List<SendEventsRequest> batches = new ArrayList<>();

    /** Runs without the lock. */
    volatile Consumer<SendEventsRequest> beforeBatch = _ -> {};

    /** Batches with events fail once this many events are saved. */
    long eventLimit = Long.MAX_VALUE;

    int sourceLimit = Integer.MAX_VALUE;
    boolean losesResponses;

    /** A batch is fenced unless it has observed the latest timestamp of this set. */
    volatile DeletionSet deletions = DeletionSet.EMPTY;

    @Override
    public ObservedDeletions readDeletions() {
        DeletionSet current = deletions;
        return new ObservedDeletions(current, Long.toString(current.getLatestTimestamp()));
    }

    @Override
    public synchronized SourceList listSources() {
        return SourceList.newBuilder().addAllSources(sources.values()).build();
    }

    @Override
    public Acknowledgement sendBatch(SendEventsRequest batch) {
        beforeBatch.accept(batch);
        return saveBatch(batch);
    }

    /** Returns the IDs of the feature "user", in the order in which they were saved. */
    synchronized List<Long> listUsers() {
        return batches.stream()
                .flatMap(batch -> batch.getColumnsList().stream())
                .filter(column -> column.getFeature().equals("user"))
                .flatMap(column -> column.getIdsList().stream())
                .toList();
    }

    /** Discards the batches from {@code batchCount} on and moves their sources back, as a repair or a rewinding restore does. */
    synchronized void rewindTo(int batchCount) {
        while (batches.size() > batchCount) {
            SourceRange range = batches.removeLast().getSource();
            setOffset(range, range.getStartOffset());
        }
    }

    /** Discards the batches {@code [fromIndex, toIndex)}, and stores a gap for each, as a repair does if later ones survive. */
    synchronized void loseBatches(int fromIndex, int toIndex, boolean isUncertain) {
        List<SendEventsRequest> lostBatches = batches.subList(fromIndex, toIndex);
        for (SendEventsRequest batch : lostBatches) {
            SourceRange range = batch.getSource();
            String name = new ReplayGap(range.getName(), range.getStartOffset(), range.getEndOffset(), isUncertain)
                    .formatName(4, sources.keySet());
            sources.put(name, Source.newBuilder().setName(name).build());
        }
        lostBatches.clear();
    }

    private synchronized Acknowledgement saveBatch(SendEventsRequest batch) {
        SourceRange range = batch.getSource();
        long offset = sources.getOrDefault(range.getName(), Source.getDefaultInstance())
                .getOffset();
        if (range.getStartOffset() < offset) {
            return new Acknowledgement(Delivery.DUPLICATE, offset);
        }
        if (range.getStartOffset() > offset) {
            throw new TuvaluException(ErrorCode.INVALID_ARGUMENT, "gap");
        }
        if (!range.getObservedToken().isEmpty()
                && !range.getObservedToken().equals(readDeletions().token())) {
            return new Acknowledgement(Delivery.FENCED, 0);
        }
        if (!sources.containsKey(range.getName()) && sources.size() >= sourceLimit) {
            throw new TuvaluException(ErrorCode.TOO_LARGE, "limit of sources");
        }
        if (EventOutcomes.countEvents(batch) > 0) {
            if (batches.stream().mapToLong(EventOutcomes::countEvents).sum() >= eventLimit) {
                throw new TuvaluException(ErrorCode.UNAVAILABLE, "unreachable");
            }
            batches.add(batch);
        }
        setOffset(range, range.getEndOffset());
        return new Acknowledgement(losesResponses ? Delivery.RESENT : Delivery.SAVED, range.getEndOffset());
    }

    private void setOffset(SourceRange range, long offset) {
        Source previous = sources.getOrDefault(range.getName(), Source.getDefaultInstance());
        sources.put(
                range.getName(),
                Source.newBuilder()
                        .setState(range.hasState() ? range.getState() : previous.getState())
                        .setName(range.getName())
                        .setOffset(offset)
                        .setEpoch(range.getEpoch())
                        .build());
    }
}
