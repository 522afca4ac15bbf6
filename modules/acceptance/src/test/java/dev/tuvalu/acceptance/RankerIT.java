package dev.tuvalu.acceptance;

import static dev.tuvalu.acceptance.ExternalTools.assumeInstalled;
import static dev.tuvalu.acceptance.ExternalTools.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.client.EventSender;
import dev.tuvalu.client.FeatureValues;
import dev.tuvalu.client.LabeledEvent;
import dev.tuvalu.client.ScoreRequestBuilder;
import dev.tuvalu.client.TuvaluClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the opening of docs/model.md on synthetic events, and uses its amounts, late labels and ranking through every interface. */
@Timeout(600)
class RankerIT {
    private static final JsonMapper JSON = new JsonMapper();
    private static final List<String> CANDIDATE_FEATURES = List.of("clip", "author", "category", "duration_s");
    private static final int SKIPPED_CATEGORY = 7;

    private static Path directory;
    private static String evaluation;
    /** Before and after the example's feedback. */
    private static List<String> feeds;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void runExample(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory) throws IOException {
        assumeInstalled("command -v jq && command -v curl");
        directory = temporaryDirectory;
        writeEvents();
        List<String> scripts = Pattern.compile("(?s)```sh\n(.*?)```")
                .matcher(Files.readString(ExternalTools.REPOSITORY.resolve("docs/model.md")))
                .results()
                .map(match -> match.group(1))
                .toList();
        evaluation = runExampleScript(scripts.get(0));
        // This step needs free ports.
        assertThat(scripts.get(1)).isEqualTo("./tuvalu up --dir /tmp/ranker/cluster --config /tmp/ranker/feed.conf\n");
        cluster = TestCluster.startCluster(
                directory.resolve("cluster"),
                "--config",
                directory.resolve("feed.conf"),
                "--replicas=1",
                "--set=cluster.shards=2",
                "--set=node.max_warm_up=0s");
        feeds = runExampleScript(scripts.get(2) + scripts.get(3))
                .lines()
                .filter(line -> line.startsWith("{"))
                .toList();
    }

    @Test
    void theExampleRanksByWatchTimeAndReactsToThreeSkips() throws IOException {
        JsonNode before = JSON.readTree(feeds.get(0));

        assertThat(evaluation).contains("watch_time_s, 1000 events", "per user", "RMSE");
        assertThat(before.get("indexes")).map(JsonNode::asInt).hasSize(3).startsWith(2);
        assertThat(before.at("/objective_scores/watch_time_s/0").asDouble()).isBetween(5.0, 300.0);
        assertThat(before.at("/scores/0").asDouble())
                .isCloseTo(
                        before.at("/objective_scores/watch_time_s/0").asDouble()
                                + 100 * before.at("/objective_scores/like/0").asDouble(),
                        within(1e-3));
        assertThat(JSON.readTree(feeds.get(1)).get("indexes"))
                .map(JsonNode::asInt)
                .containsExactlyInAnyOrder(0, 1, 3);
    }

    @Test
    void httpHasThePredictionsAndTheExplanationOfADemotedCandidate() throws Exception {
        JsonNode response =
                JSON.readTree(cluster.postJson("replica-0", "score", """
                {"user": 712, "tab": 1, "user_activity": "full_active", "include_predictions": true, "explain": true,
                 "candidates": [{"clip": 1, "author": 1, "category": 7, "duration_s": 200}]}""").body());

        double logit = response.at("/explanations/0/terms")
                .valueStream()
                .mapToDouble(JsonNode::asDouble)
                .sum();
        assertThat(response.at("/explanations/0/demoted").asBoolean()).isTrue();
        assertThat(response.at("/scores/0").asDouble()).isPositive().isLessThan(1e-9);
        assertThat(response.at("/predictions/0").asDouble()).isCloseTo(300 / (1 + Math.exp(-logit)), within(1e-3));
        assertThat(response.at("/objective_predictions/watch_time_s")).isEqualTo(response.get("predictions"));
    }

    @Test
    void theClientAndKafkaTrainAlikeAndASnapshotKeepsTheResult() throws Exception {
        try (TuvaluClient client = cluster.connectClient()) {
            sendThroughClient(client, 9001);
            sendThroughKafka(9002);
            List<ScoreResponse> responses = Stream.of(9001, 9002, 9003)
                    .map(user -> rankCandidates(client, user))
                    .toList();
            cluster.runCommand("snapshot", directory.resolve("snapshot")).assertSuccess();
            sendThroughClient(client, 9003);
            cluster.runCommand("restore", directory.resolve("snapshot")).assertSuccess();

            assertThat(cluster.readRows("trainer-0", "user", List.of(9001L, 9002L, 9003L))
                            .getEventCountsList())
                    .containsExactly(7L, 7L, 0L);
            ScoreResponse newUser = responses.getLast();
            assertThat(newUser.getIndexesList()).containsExactly(0, 1);
            for (ScoreResponse response : responses.subList(0, 2)) {
                // Four late events have not ended the demotion, and have raised the user's likes of the other candidate
                // too.
                assertThat(response.getIndexesList()).containsExactly(1, 0);
                assertThat(response.getObjectivePredictions(2).getScores(0))
                        .isGreaterThan(newUser.getObjectivePredictions(2).getScores(1));
            }
            assertThat(Stream.of(9001, 9002, 9003)
                            .map(user -> rankCandidates(client, user).getScoresList()))
                    .isEqualTo(
                            responses.stream().map(ScoreResponse::getScoresList).toList());
        }
    }

    /** Sends three skips and four late likes. */
    private static void sendThroughClient(TuvaluClient client, int user) {
        FeatureValues values = setUser(createCandidate(SKIPPED_CATEGORY, 200), user);
        List<String> features = Stream.concat(Stream.of("user", "tab", "user_activity"), CANDIDATE_FEATURES.stream())
                .toList();
        try (var sender = new EventSender(client, features, 100, Duration.ofMinutes(1))) {
            for (int event = 0; event < 7; event++) {
                var _ = sender.sendEvent(
                        event < 3
                                ? new LabeledEvent(values, Map.of("watch_time_s", 1.5, "like", false))
                                        .withWeights(Map.of("watch_time_s", 0.5))
                                : new LabeledEvent(values, Map.of("like", 0.75)).withLate(true));
            }
            sender.flushEvents().join();
        }
    }

    /** Sends the same events, and two invalid ones. */
    private static void sendThroughKafka(int user) throws Exception {
        try (var broker = new KafkaBroker(directory.resolve("kafka"));
                var consumers =
                        new ConsumerProcesses(cluster, broker, Files.createDirectory(directory.resolve("consumers")))) {
            broker.createTopic("events", 1);
            String skip = "'labels': {'watch_time_s': 1.5, 'like': 0}, 'weights': {'watch_time_s': 0.5}";
            String like = "'labels': {'like': 0.75}, 'late': true";
            try (var producer = broker.createProducer(Map.of())) {
                for (String outcome : List.of(
                        skip, skip, skip, "'late': true", "'labels': {'watch_time_s': -1}", like, like, like, like)) {
                    String event =
                            "{'user': %d, 'tab': 1, 'user_activity': 'full_active', 'clip': 7, 'author': 7, 'category': 7, 'duration_s': 200, %s}"
                                    .formatted(user, outcome);
                    var _ = producer.send(new ProducerRecord<>("events", event.replace('\'', '"')));
                }
            }
            consumers
                    .awaitExit(consumers.startConsumer("events", "ranker", "--stop-at=end"))
                    .assertSuccess();
            assertThat(broker.readFirstPartition("events.invalid")).hasSize(2);
        }
    }

    private static ScoreResponse rankCandidates(TuvaluClient client, int user) {
        return client.scoreCandidates(new ScoreRequestBuilder(CANDIDATE_FEATURES)
                        .addRequestValues(setUser(new FeatureValues(), user))
                        .addCandidate(createCandidate(SKIPPED_CATEGORY, 200))
                        .addCandidate(createCandidate(9, 10))
                        .setObjectiveWeights(Map.of("watch_time_s", 1, "long_view", -1))
                        .setTopK(2)
                        .setIncludePredictions(true)
                        .setMinToken(client.createBarrier().join().getToken(), Duration.ofSeconds(30))
                        .build())
                .join();
    }

    private static FeatureValues setUser(FeatureValues values, int user) {
        return values.setIds("user", user).setIds("tab", 1).setStringIds("user_activity", "full_active");
    }

    private static FeatureValues createCandidate(int category, double duration) {
        return new FeatureValues()
                .setIds("clip", category)
                .setIds("author", category)
                .setIds("category", category)
                .setNumber("duration_s", duration);
    }

    /** The clips of one category are long, and are watched for longer. */
    private static void writeEvents() throws IOException {
        var random = new SplittableRandom(1);
        Stream<String> rows = IntStream.range(0, 5000).mapToObj(index -> {
            int clip = random.nextInt(100);
            boolean isLong = clip % 10 == SKIPPED_CATEGORY;
            double seconds = isLong ? random.nextDouble(60, 120) : random.nextDouble(20);
            return "%d,%d,1,full_active,3,%d,%d,%d,%d,%s,%b,%b"
                    .formatted(
                            1_650_000_000_000L + 10L * index,
                            random.nextInt(200),
                            clip,
                            clip,
                            clip % 10,
                            isLong ? 200 : 10,
                            (float) seconds,
                            seconds > 18,
                            random.nextInt(20) == 0);
        });
        Files.write(
                directory.resolve("events.csv"),
                Stream.concat(
                                Stream.of(
                                        "timestamp_ms,user,tab,user_activity,user_group,clip,author,category,duration_s,watch_time_s,long_view,like"),
                                rows)
                        .toList());
    }

    private static String runExampleScript(String script) throws IOException {
        CommandResult result = runScript(("KUAIRAND=/tmp/ranker/events.csv\n" + script)
                .replace("./tuvalu", CommandResult.LAUNCHER.toString())
                .replace("/tmp/ranker", directory.toString()));
        result.assertSuccess();
        return result.output();
    }
}
