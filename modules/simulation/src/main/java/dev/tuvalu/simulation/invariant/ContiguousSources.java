package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Sets;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A source's batch is logged only at the offset that its previous batch or update left. A response has a committed offset that
 * reflects every change acknowledged before the call, or exactly those of a cut.
 */
final class ContiguousSources implements Invariant {
    private record OffsetChange(long logEndOffset, long offset) {}

    private final History history;
    private final Map<String, List<OffsetChange>> changesByName = new HashMap<>();

    ContiguousSources(History history) {
        this.history = history;
    }

    @Override
    public void checkBatch(CommittedBatch batch) {
        StoredBatch stored = batch.stored();
        if (batch.hasSource()) {
            String name = stored.getSource().getName();
            long expectedOffset = getChanges(name).getLast().offset();
            verify(
                    stored.getSource().getStartOffset() == expectedOffset,
                    "A batch of source=%s has startOffset=%s; expected %s",
                    name,
                    stored.getSource().getStartOffset(),
                    expectedOffset);
            setOffset(batch, name, stored.getSource().getEndOffset());
        }
        stored.getSourceUpdate()
                .getSourcesList()
                .forEach(source -> setOffset(batch, source.getName(), source.getOffset()));
        stored.getSourceUpdate().getRemovedNamesList().stream()
                .filter(name -> selectPartition(name) == batch.partition())
                .forEach(name -> setOffset(batch, name, 0));
    }

    @Override
    public void checkSourceOffset(long requestNanos, String name, long offset) {
        long acknowledgedOffset =
                history.getEvents().getAcknowledgedBefore(requestNanos).getOffset(selectPartition(name));
        var expectedOffsets = new ArrayList<Long>();
        for (OffsetChange change : getChanges(name).reversed()) {
            expectedOffsets.add(change.offset());
            if (change.logEndOffset() <= acknowledgedOffset) {
                break;
            }
        }
        verify(
                expectedOffsets.contains(offset),
                "source=%s has offset=%s; expected one of %s",
                name,
                offset,
                expectedOffsets);
    }

    @Override
    public void checkSourcesAt(Token token, SourceList sources) {
        Map<String, Long> offsets =
                sources.getSourcesList().stream().collect(Collectors.toMap(Source::getName, Source::getOffset));
        for (String name : List.copyOf(Sets.union(changesByName.keySet(), offsets.keySet()))) {
            long expectedOffset = getChanges(name).reversed().stream()
                    .filter(change -> change.logEndOffset() <= token.getOffset(selectPartition(name)))
                    .findFirst()
                    .orElseThrow()
                    .offset();
            verify(
                    offsets.getOrDefault(name, 0L) == expectedOffset,
                    "source=%s has offset=%s at %s; expected %s",
                    name,
                    offsets.get(name),
                    token,
                    expectedOffset);
        }
    }

    private int selectPartition(String name) {
        return RoutingHash.compute(SendEventsRequest.newBuilder()
                        .setSource(SourceRange.newBuilder().setName(name))
                        .build())
                .selectPartition(history.getSchema().partitionCount());
    }

    private void setOffset(CommittedBatch batch, String name, long offset) {
        getChanges(name).add(new OffsetChange(batch.endOffset(), offset));
    }

    private List<OffsetChange> getChanges(String name) {
        return changesByName.computeIfAbsent(name, _ -> new ArrayList<>(List.of(new OffsetChange(0, 0))));
    }
}
