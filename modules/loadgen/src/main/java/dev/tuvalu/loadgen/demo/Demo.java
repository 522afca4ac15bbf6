package dev.tuvalu.loadgen.demo;

import static dev.tuvalu.loadgen.connection.Calls.checkAvailable;
import static dev.tuvalu.loadgen.connection.Calls.waitForResult;
import static dev.tuvalu.workload.Population.CATEGORY;
import static dev.tuvalu.workload.Population.FEATURES;
import static dev.tuvalu.workload.Population.USER;

import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.ScoreRequestBuilder;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import dev.tuvalu.loadgen.load.WorkloadRequests;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Trains an empty cluster on synthetic traffic, then lets a user who likes cooking skip three cooking clips. */
public final class Demo {
    /** The names of the population's most popular categories. */
    private static final List<String> CATEGORY_NAMES =
            List.of("comedy", "music", "cooking", "sports", "pets", "travel");

    private static final int COOKING = CATEGORY_NAMES.indexOf("cooking");
    private static final int ROW_COUNT = 20_000;
    private static final int BATCH_COUNT = 400;
    private static final int BATCH_SIZE = 500;
    private static final int BATCHES_PER_SECOND = 100;
    private static final int SKIP_COUNT = 3;
    private static final Duration MAX_WAIT = Duration.ofSeconds(30);

    private final ClusterConnection connection;
    private final PrintWriter output;
    private final Population population = new Population(ROW_COUNT, 1);

    public Demo(ClusterConnection connection, PrintWriter output) {
        this.connection = connection;
        this.output = output;
    }

    public void runDemo() {
        output.printf(
                "Replaying %,d synthetic events of %,d users...%n",
                BATCH_COUNT * BATCH_SIZE, population.getActiveUserCount());
        replayTraffic();
        long userId = findCookingUser();
        ScoreResponse before = scoreFeed(userId);

        String token = "";
        for (int skip = 0; skip < SKIP_COUNT; skip++) {
            token = sendSkip(userId, skip, token);
        }
        long acknowledgedNanos = System.nanoTime();
        List<ScoreResponse> responses = scoreFeedOnEveryReplica(userId, token);
        double delayMillis = (System.nanoTime() - acknowledgedNanos) / 1e6;

        printRankings(before, responses.getFirst());
        output.printf(
                "%nDelay from the third skip's acknowledgement to the new ranking on all %d replicas: %.0f ms%n",
                responses.size(), delayMillis);
    }

    private void replayTraffic() {
        var generator = new TrafficGenerator(population, TrafficMix.PEAK, 1);
        RateLimiter rateLimiter = RateLimiter.create(BATCHES_PER_SECOND);
        var acknowledgements = new ArrayList<CompletableFuture<String>>();
        for (int index = 0; index < BATCH_COUNT; index++) {
            EventBatch events = WorkloadRequests.createEventBatch();
            generator.addEvents(events, BATCH_SIZE);
            rateLimiter.acquire();
            acknowledgements.add(BatchSender.sendUntilAcknowledged(
                    connection, WorkloadRequests.createEventsRequest("demo-" + index, events)));
        }
        acknowledgements.forEach(Calls::waitForResult);
        new Visibility(connection).waitForAcknowledgedEvents(BatchSender.TIMEOUT);
    }

    /** Returns the first user for whom the model ranks cooking first, and who has no demoted category. */
    private long findCookingUser() {
        return LongStream.range(0, population.getActiveUserCount())
                .map(index -> population.getId(USER, index))
                .filter(userId -> {
                    ScoreResponse feed = scoreFeed(userId);
                    return rankCategories(feed).getFirst() == COOKING
                            && feed.getScoresList().equals(feed.getPredictionsList());
                })
                .findFirst()
                .orElseGet(() -> population.getId(USER, 0));
    }

    /** Each skip is on another new clip by a new author, so only its category connects it to the feed. */
    private String sendSkip(long userId, int index, String previousToken) {
        long newId = CATEGORY_NAMES.size() + (long) index;
        SendEventsRequest skip = new EventBatchBuilder(FEATURES)
                .addEvent("skip", userId, newId, newId, population.getId(CATEGORY, COOKING))
                .setPreviousToken(previousToken)
                .build("demo-skip-" + index);
        return waitForResult(BatchSender.sendUntilAcknowledged(connection, skip));
    }

    private ScoreResponse scoreFeed(long userId) {
        return waitForResult(
                connection.scoreCandidates(createFeedRequest(userId).build()));
    }

    private List<ScoreResponse> scoreFeedOnEveryReplica(long userId, String token) {
        ScoreRequest request =
                createFeedRequest(userId).setMinToken(token, MAX_WAIT).build();
        List<CompletableFuture<ScoreResponse>> calls = connection.listReadyNodes("replica").stream()
                .map(replica -> connection.scoreCandidates(replica, request))
                .toList();
        List<ScoreResponse> responses = calls.stream().map(Calls::waitForResult).toList();
        checkAvailable(
                !responses.isEmpty() && responses.stream().allMatch(ScoreResponse::getTokenReflected),
                "The skips did not reach every replica within %d s",
                MAX_WAIT.toSeconds());
        return responses;
    }

    /** The feed has one new clip of each named category. */
    private ScoreRequestBuilder createFeedRequest(long userId) {
        var request = new ScoreRequestBuilder(FEATURES.subList(1, FEATURES.size()))
                .addRequestId("user", userId)
                .setIncludePredictions(true);
        for (int category = 0; category < CATEGORY_NAMES.size(); category++) {
            request.addCandidate(category, category, population.getId(CATEGORY, category));
        }
        return request;
    }

    private void printRankings(ScoreResponse before, ScoreResponse after) {
        List<Integer> rankingBefore = rankCategories(before);
        List<Integer> rankingAfter = rankCategories(after);
        output.printf("%nTuva's ranking before and after she skips three cooking clips, with the predictions:%n%n");
        output.printf("  %-4s  %-19s  %s%n", "rank", "before", "after");
        for (int rank = 0; rank < CATEGORY_NAMES.size(); rank++) {
            output.printf(
                    "  %-4d  %-19s  %s%n",
                    rank + 1,
                    formatCategory(rankingBefore.get(rank), before),
                    formatCategory(rankingAfter.get(rank), after));
        }
    }

    private static String formatCategory(int category, ScoreResponse feed) {
        return "%-8s %.3f%s"
                .formatted(
                        CATEGORY_NAMES.get(category), feed.getPredictions(category), category == COOKING ? " <-" : "");
    }

    private static List<Integer> rankCategories(ScoreResponse feed) {
        List<Float> scores = feed.getScoresList();
        return IntStream.range(0, scores.size())
                .boxed()
                .sorted(Comparator.comparing(scores::get, Comparator.reverseOrder()))
                .toList();
    }
}
