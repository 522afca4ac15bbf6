package dev.tuvalu.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.math.Quantiles;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.ScoreRequestBuilder;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.runtime.FreshnessStage;
import dev.tuvalu.monitoring.HealthCause;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.ListAssert;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The metrics and the status page of a real cluster under light traffic. */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringIT {
    private static final String METRIC_NAME = "\\b(tuvalu_\\w+)";

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static TuvaluClient client;

    private static ScheduledExecutorService traffic;

    @BeforeAll
    static void startClusterAndTraffic(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = TestCluster.startCluster(directory.resolve("cluster"), "--set", "cluster.shards=2");
        client = cluster.connectClient();
        traffic = Executors.newSingleThreadScheduledExecutor();
        var _ = traffic.scheduleWithFixedDelay(MonitoringIT::sendEventsAndScore, 0, 50, MILLISECONDS);
        await().atMost(Duration.ofMinutes(2)).until(() -> scrapeMetrics().contains("tuvalu_step_rows_total{"));
    }

    @AfterAll
    static void stopTraffic() {
        traffic.close();
    }

    @Test
    void exportsEveryMetricAndLabelValueThatTheAlertsName() throws IOException {
        String rules = readFile("deploy/alerts.yml");
        String metrics = scrapeMetrics();

        // ConsumeIT checks the metrics of consumers.
        assertThat(findMatches("(?m)^(\\w+)", metrics))
                .containsAll(findMatches("(?!tuvalu_consumer_)" + METRIC_NAME, rules));
        assertThat(metrics).contains(findMatches("(\\w+=\"\\w+\")", rules));
    }

    @Test
    void describesAndDocumentsEveryMetric() throws IOException {
        String metrics = scrapeMetrics().replace("_seconds_max ", "_seconds ");

        assertThat(findMatches("(?m)^# HELP (\\w+) *$", metrics)).isEmpty();
        assertThat(findMatches("# TYPE " + METRIC_NAME, metrics))
                .hasSameElementsAs(findMatches("(?m)^\\| `" + METRIC_NAME, readFile("docs/monitoring.md")));
    }

    @Test
    void documentsEveryCauseAndAlert() throws IOException {
        assertThat(findMatches("(?m)^\\| `(\\w+)`", readFile("docs/monitoring.md")))
                .containsAll(Stream.of(HealthCause.values())
                        .map(EnumNames::formatName)
                        .toList())
                .containsAll(findMatches("alert: (\\w+)", readFile("deploy/alerts.yml")));
    }

    @Test
    void runbookHasTheSectionOfEveryAlert() throws IOException {
        assertThat(findMatches("(?m)^#+ (.+)", readFile("docs/runbook.md")))
                .containsAll(findMatches("runbook: (.+)", readFile("deploy/alerts.yml")));
    }

    @Test
    void pageRefusesWrongTokenAndThenPlotsTheCluster() throws IOException {
        try (var browser = new Browser()) {
            browser.openPage(cluster.getNode("ingest-0").url());
            browser.submitText("#token", "not-the-token");
            browser.awaitTexts("#error", texts -> texts.containsExactly("This is not the cluster's API token."));
            assertThat(browser.takeErrors()).singleElement().asString().contains("401");

            browser.submitText("#token", getApiToken());
            browser.awaitTexts(
                    "#roles li",
                    texts -> texts.containsExactly(
                            "coordinator 3/3", "ingest 2/2", "trainer 2/2", "replica 2/2", "storage 4/4"));
            browser.awaitTexts(
                    "#stages tr",
                    texts -> texts.hasSize(FreshnessStage.values().length).noneMatch(text -> text.contains("–")));
            for (String chart : List.of("freshness", "age", "events", "scoring", "rows", "memory", "auc", "log-loss")) {
                browser.awaitTexts(
                        chart.equals("events") ? "#events .legend li:not(:last-child) b" : "#" + chart + " .legend b",
                        texts -> texts.isNotEmpty().allMatch(text -> text.matches(".*[1-9].*")));
                browser.awaitTexts("#" + chart + " path[d^=M]", ListAssert::isNotEmpty);
            }
            browser.awaitTexts("#events .legend li:last-child", texts -> texts.containsExactly("failed batches0"));
            browser.awaitTexts("#lag-map .fresh", texts -> texts.containsExactly("0", "1", "D", "0", "1", "D"));
            browser.awaitHealthyVerdict();
            browser.saveScreenshot("status-page");
            assertThat(browser.takeErrors()).isEmpty();
        }
    }

    @Test
    void pageTakesTokenFromTheFragmentAndKeepsItOutOfUrlsAndStorage() throws IOException {
        try (var browser = new Browser()) {
            browser.openPage(cluster.getNode("replica-0").url() + "/#token=" + getApiToken());
            browser.awaitTexts("#lag-map .replica", texts -> texts.hasSize(2));

            String pageState = browser.evaluateAsJson("""
                    [location.href, localStorage, sessionStorage, document.cookie, document.documentElement.outerHTML,
                     performance.getEntriesByType("resource")]""");
            assertThat(pageState).contains("/v1/overview").doesNotContain(getApiToken());
        }
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void pageShowsAtLeastAQuarterOfTheMeasuredFreshness() throws Exception {
        traffic.close();
        List<Double> shownMillis = new ArrayList<>();
        List<Double> measuredMillis = new ArrayList<>();
        try (var browser = new Browser();
                NodeClient firstReplica = cluster.connectNode("replica-0");
                NodeClient secondReplica = cluster.connectNode("replica-1")) {
            browser.openPage(cluster.getNode("replica-0").url() + "/#token=" + getApiToken());
            await().atMost(Duration.ofMinutes(3)).until(() -> {
                measuredMillis.add(measureFreshnessMillis(List.of(firstReplica, secondReplica)));
                readFreshnessMillis(browser).ifPresent(shownMillis::add);
                return shownMillis.size() == 80;
            });
        }

        double minMillis = Quantiles.median().compute(measuredMillis) / 4;
        assertThat(minMillis).isPositive();
        assertThat(Quantiles.quartiles().index(1).compute(shownMillis)).isGreaterThanOrEqualTo(minMillis);
    }

    /**
     * The benchmark's freshness includes the benchmark's own waits for a CPU, so it bounds the page's figure only from
     * above. FreshnessStagesTest checks both bounds in virtual time.
     */
    @Test
    @Order(Integer.MAX_VALUE)
    void pageStaysWithinTheBenchmarkAtALowRateAndShowsNoDelayWhenIdle(@TempDir Path directory) throws Exception {
        traffic.close();
        Path report = directory.resolve("report.json");
        try (var browser = new Browser();
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            browser.openPage(cluster.getNode("replica-0").url() + "/#token=" + getApiToken());
            Future<CommandResult> bench = executor.submit(() -> cluster.runCommand(
                    "bench",
                    "--rows=1000",
                    "--event-rate=5000",
                    "--score-rate=10",
                    "--warmup-seconds=0",
                    "--seconds=12",
                    "--report=" + report));
            List<Double> shownMillis = new ArrayList<>();
            await().atMost(Duration.ofMinutes(3)).until(() -> {
                readFreshnessMillis(browser).ifPresent(shownMillis::add);
                return bench.isDone();
            });
            bench.get().assertSuccess();

            JsonNode measured = new JsonMapper().readTree(report.toFile());
            // The page's first stages overlap with the acknowledgement, at which the benchmark's freshness starts.
            double maxMillis = measured.at("/freshness_ms/max").asDouble()
                    + measured.at("/ack_ms/max").asDouble();
            assertThat(Quantiles.quartiles().indexes(1, 3).compute(shownMillis).values())
                    .allSatisfy(millis -> assertThat(millis).isPositive().isLessThanOrEqualTo(maxMillis));
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> readFreshnessMillis(browser).isEmpty());
            for (int sample = 0; sample < 80; sample++) {
                Thread.sleep(100);
                assertThat(readFreshnessMillis(browser)).isEmpty();
            }
        }
    }

    /** Returns the time from an acknowledgement to the last replica, minus that of the same calls when they need not wait. */
    private static double measureFreshnessMillis(List<NodeClient> replicas) {
        ScoreRequest request = createScoreRequest()
                .setMinToken(sendEvents(500).join().getToken(), Duration.ofSeconds(30))
                .setAllowStale(true)
                .build();
        double waitingMillis = measureScoringMillis(replicas, request);
        return waitingMillis - measureScoringMillis(replicas, request);
    }

    private static double measureScoringMillis(List<NodeClient> replicas, ScoreRequest request) {
        long startNanos = System.nanoTime();
        var calls = replicas.stream()
                .map(replica -> replica.scoreCandidates(request))
                .toList();
        assertThat(calls)
                .allSatisfy(call -> assertThat(call.join().getTokenReflected()).isTrue());
        return (System.nanoTime() - startNanos) / 1e6;
    }

    private static OptionalDouble readFreshnessMillis(Browser browser) {
        Matcher matcher = Pattern.compile("([\\d.]+) (m?s)")
                .matcher(browser.evaluateAsJson("document.querySelector('#freshness .legend').textContent"));
        return matcher.find()
                ? OptionalDouble.of(
                        Double.parseDouble(matcher.group(1)) * (matcher.group(2).equals("s") ? 1000 : 1))
                : OptionalDouble.empty();
    }

    private static void sendEventsAndScore() {
        var _ = sendEvents(20);
        var _ = client.scoreCandidates(createScoreRequest().build());
    }

    private static CompletableFuture<TokenResponse> sendEvents(int eventCount) {
        var batch = new EventBatchBuilder(List.of("user", "clip", "author", "category"));
        for (int clip = 0; clip < eventCount; clip++) {
            batch.addEvent(clip % 2 == 0 ? "like" : "skip", 1, clip, 1, 1);
        }
        return client.sendEvents(batch.build(UUID.randomUUID().toString()));
    }

    private static ScoreRequestBuilder createScoreRequest() {
        return new ScoreRequestBuilder(List.of("clip", "author", "category"))
                .addRequestId("user", 1)
                .addCandidate(2, 1, 1);
    }

    private static String scrapeMetrics() throws IOException {
        var metrics = new StringBuilder();
        for (String url : cluster.getLocalCluster().getEndpoint().seedUrls()) {
            try (InputStream body = URI.create(url + "/metrics").toURL().openStream()) {
                metrics.append(new String(body.readAllBytes(), UTF_8));
            }
        }
        return metrics.toString();
    }

    private static String getApiToken() throws IOException {
        return cluster.getLocalCluster().getEndpoint().apiToken();
    }

    private static String readFile(String path) throws IOException {
        return Files.readString(ExternalTools.REPOSITORY.resolve(path));
    }

    private static Set<String> findMatches(String regexWithOneGroup, String text) {
        return Pattern.compile(regexWithOneGroup)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .collect(toSet());
    }
}
