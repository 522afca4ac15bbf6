package dev.tuvalu.microbenchmarks.overload;

import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.ScoreRequestBuilder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;

/**
 * One request in the forms of both protocols: a batch, whose ID varies, or a score request of 200 candidates.
 *
 * @param eventCount 0 for a score request
 */
record CallTemplate(int eventCount, SendEventsRequest batch, ScoreRequest score, String jsonElements) {
    private static final int CANDIDATE_COUNT = 200;

    static CallTemplate createTemplate(int eventCount) {
        var random = new SplittableRandom(1);
        var batch = new EventBatchBuilder(List.of("user", "clip", "author", "category"));
        var score = new ScoreRequestBuilder(List.of("clip", "author", "category")).addRequestId("user", 1);
        var elements = new StringJoiner(",", "[", "]");
        for (int index = 0; index < (eventCount == 0 ? CANDIDATE_COUNT : eventCount); index++) {
            long[] ids = random.longs(4, 0, 1_000_000).toArray();
            batch.addEvent("view", ids);
            score.addCandidate(ids[1], ids[2], ids[3]);
            String eventFields = eventCount == 0 ? "" : "\"user\":%d,\"action\":\"view\",".formatted(ids[0]);
            elements.add(
                    "{%s\"clip\":%d,\"author\":%d,\"category\":%d}".formatted(eventFields, ids[1], ids[2], ids[3]));
        }
        return new CallTemplate(eventCount, batch.build(""), score.build(), elements.toString());
    }

    boolean isScore() {
        return eventCount == 0;
    }

    SendEventsRequest createBatch(String batchId) {
        return batch.toBuilder().setBatchId(batchId).build();
    }

    String createJson(String batchId) {
        return isScore()
                ? "{\"user\":1,\"candidates\":" + jsonElements + "}"
                : "{\"batch_id\":\"" + batchId + "\",\"events\":" + jsonElements + "}";
    }
}
