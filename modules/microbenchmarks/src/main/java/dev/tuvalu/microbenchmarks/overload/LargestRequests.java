package dev.tuvalu.microbenchmarks.overload;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Topology;
import java.util.List;
import java.util.stream.LongStream;

/** The largest valid requests of a cluster whose features are all on the candidate side. Every row is distinct. */
record LargestRequests(Topology topology) {
    SendEventsRequest.Builder createBatch() {
        return SendEventsRequest.newBuilder()
                .addAllColumns(createColumns(topology.getMaxEvents()))
                .addActionNames("view")
                .setActions(ByteString.copyFrom(new byte[topology.getMaxEvents()]));
    }

    ScoreRequest.Builder createScore(int candidateCount) {
        return ScoreRequest.newBuilder().addAllColumns(createColumns(candidateCount));
    }

    RowsRequest.Builder createRows() {
        Column column = createColumns(topology.getMaxRowIds()).getFirst();
        return RowsRequest.newBuilder().setFeature(column.getFeature()).addAllIds(column.getIdsList());
    }

    String createBatchJson() {
        return "{\"batch_id\":\"json\",\"events\":%s}"
                .formatted(createElements(topology.getMaxEvents(), "\"action\":\"view\","));
    }

    String createScoreJson(int candidateCount, String fields) {
        return "{%s\"candidates\":%s}".formatted(fields, createElements(candidateCount, ""));
    }

    String createRowsJson() {
        RowsRequest.Builder rows = createRows();
        return "{\"feature\":\"%s\",\"ids\":%s}".formatted(rows.getFeature(), rows.getIdsList());
    }

    private List<Column> createColumns(int idCount) {
        List<Long> ids = LongStream.range(0, idCount).boxed().toList();
        return topology.getFeaturesList().stream()
                .map(feature -> Column.newBuilder()
                        .setFeature(feature.getName())
                        .addAllIds(ids)
                        .build())
                .toList();
    }

    private String createElements(int elementCount, String fields) {
        return LongStream.range(0, elementCount)
                .mapToObj(id -> topology.getFeaturesList().stream()
                        .map(feature -> "\"" + feature.getName() + "\":" + id)
                        .collect(joining(",", "{" + fields, "}")))
                .collect(joining(",", "[", "]"));
    }
}
