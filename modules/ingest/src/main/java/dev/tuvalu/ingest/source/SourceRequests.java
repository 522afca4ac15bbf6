package dev.tuvalu.ingest.source;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.storage.ControlRecords;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Converts between the public calls on sources and those of single partitions. */
public final class SourceRequests {
    private SourceRequests() {}

    public static SourceList mergeLists(List<SourceList> lists) {
        List<Source> sources =
                lists.stream().flatMap(list -> list.getSourcesList().stream()).toList();

        return SourceList.newBuilder()
                .setExhaustive(lists.stream().allMatch(SourceList::getExhaustive))
                .addAllSources(SourceNames.indexSources(sources).values().stream()
                        .sorted(Comparator.comparing(Source::getName))
                        .toList())
                .build();
    }

    /** Returns the partition's control records. The partition of a placeholder is unknown, so every partition stores it. Each also stores every marker of lost offsets, and applies every removal. */
    public static List<AppendBatchRequest> encodeUpdate(
            UpdateSourcesRequest request, int partition, int partitionCount) {
        var update = UpdateSourcesRequest.newBuilder()
                .addAllSources(selectSources(request.getSourcesList(), partition, partitionCount))
                .addAllRemovedNames(request.getRemovedNamesList())
                .build();
        Fingerprint fingerprint = Fingerprint.computeForSourceUpdate(request.getBatchId(), update);
        var requests = new ArrayList<AppendBatchRequest>();
        for (StoredBatch record : ControlRecords.splitUpdate(update)) {
            var append = AppendBatchRequest.newBuilder()
                    .setRoutingHashHigh(partition)
                    .setBatch(record.toBuilder()
                            .setFingerprintHigh(fingerprint.high() + requests.size())
                            .setFingerprintLow(fingerprint.low()))
                    .addAllExpectedSources(selectSources(request.getExpectedSourcesList(), partition, partitionCount));
            requests.add(addObservedOffset(append.build(), partition, request.getObservedToken()));
        }
        return requests;
    }

    /** Requires that {@code observedToken} is valid or empty. */
    public static AppendBatchRequest addObservedOffset(
            AppendBatchRequest request, int partition, String observedToken) {
        return observedToken.isEmpty()
                ? request
                : request.toBuilder()
                        .setObservedOffset(
                                Token.parse(observedToken, "observed_token").getOffset(partition))
                        .build();
    }

    private static List<Source> selectSources(List<Source> sources, int partition, int partitionCount) {
        return sources.stream()
                .filter(source -> SourceNames.isUpdatedInPartition(source.getName(), partition, partitionCount))
                .toList();
    }
}
