package dev.tuvalu.loadgen.load;

import static dev.tuvalu.workload.Population.FEATURES;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.EventBatch;
import java.util.Arrays;
import java.util.List;

/** Converts the workload's columns to requests. */
public final class WorkloadRequests {
    /** The actions that stand for the labels 0 and 1. */
    public static final List<String> ACTION_NAMES = List.of("skip", "finish");

    private WorkloadRequests() {}

    public static EventBatch createEventBatch() {
        return new EventBatch(FEATURES.size());
    }

    public static SendEventsRequest createEventsRequest(String batchId, EventBatch events) {
        SendEventsRequest.Builder request = SendEventsRequest.newBuilder()
                .setBatchId(batchId)
                .addAllActionNames(ACTION_NAMES)
                .setActions(ByteString.copyFrom(events.getLabels(), 0, events.getSize()));
        for (int feature = 0; feature < FEATURES.size(); feature++) {
            request.addColumns(createColumn(feature, events.getColumn(feature), events.getSize()));
        }
        return request.build();
    }

    /** Creates a request from one array per feature: one user, and the candidates' clips, authors and categories. */
    static ScoreRequest createScoreRequest(long[][] columns) {
        ScoreRequest.Builder request = ScoreRequest.newBuilder();
        for (int feature = 0; feature < columns.length; feature++) {
            request.addColumns(IdColumns.createPackedColumn(FEATURES.get(feature), columns[feature]));
        }
        return request.build();
    }

    public static RowsRequest createRowsRequest(int feature, long[] ids) {
        RowsRequest.Builder request = RowsRequest.newBuilder().setFeature(FEATURES.get(feature));
        Arrays.stream(ids).forEach(request::addIds);
        return request.build();
    }

    private static Column createColumn(int feature, long[] ids, int count) {
        Column.Builder column = Column.newBuilder().setFeature(FEATURES.get(feature));
        for (int index = 0; index < count; index++) {
            column.addIds(ids[index]);
        }
        return column.build();
    }
}
