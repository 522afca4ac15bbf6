package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.core.runtime.FreshnessStage;
import dev.tuvalu.monitoring.HealthCause;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ListAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status page on prepared overviews. The server sends no content security policy that could hide an injection. */
@Timeout(300)
class StatusPageIT {
    private static final int SHARD_COUNT = 16;

    @AutoClose
    private Browser browser;

    private HttpServer server;
    /** Empty makes the server return 503. */
    private volatile String overview = "";

    @BeforeEach
    void startServerAndOpenPage() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handleRequest);
        server.start();
        browser = new Browser();
        browser.openPage("http://localhost:%d/index.html#token=any"
                .formatted(server.getAddress().getPort()));
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void showsEveryCopyOfSixtyReplicasInNumericOrder() throws IOException {
        Stream<String> unhealthy = Stream.of(
                formatReplica("replica-3", "lagging", 45_000),
                formatReplica("replica-2", "serving", 8_000),
                formatReplica("replica-1", "serving", 1_500),
                formatReplica("replica-0", "loading", Integer.MAX_VALUE));
        Stream<String> healthy =
                IntStream.range(4, 60).mapToObj(index -> formatReplica("replica-" + index, "serving", 300));
        overview = formatOverview(
                "replica-0", 60, Stream.concat(unhealthy, healthy).toList());

        browser.awaitTexts(
                ".replica > :first-child",
                texts -> texts.isEqualTo(IntStream.range(0, 60)
                        .mapToObj(index -> "replica-" + index)
                        .toList()));
        browser.awaitTexts(
                ".replica > :last-child", texts -> texts.startsWith("unknown", "1.5 s", "8 s", "45 s", "300 ms"));
        for (String className : List.of("loading", "delayed", "late", "lagging")) {
            browser.awaitTexts("#lag-map ." + className, texts -> texts.hasSize(SHARD_COUNT + 1));
        }
        browser.saveScreenshot("status-page-60-replicas");
        assertThat(Double.parseDouble(browser.evaluateAsJson("document.getElementById('lag-map').offsetHeight")))
                .isLessThan(600);
    }

    @Test
    void showsEveryCauseWithItsSeverity() {
        String template = formatOverview("replica-0", 1, List.of(formatReplica("replica-0", "serving", 1)));
        for (HealthCause cause : HealthCause.values()) {
            ClusterHealth.Reason reason = cause.createReason(cause.name());
            overview = template.replace("degraded", reason.getSeverity())
                    .replace("Not ready: replica-0", reason.getMessage());

            browser.awaitTexts(
                    "#verdict.%s :is(#verdict-title, li)".formatted(reason.getSeverity()),
                    texts -> texts.containsExactly("The cluster is " + reason.getSeverity(), reason.getMessage()));
        }
    }

    @Test
    void freshnessIsTheSumOfTheStagesAfterTheAcknowledgement() {
        String latencies = Stream.of(FreshnessStage.values())
                .map(stage -> "\"%s\": {\"mean_ms\": %d, \"p50_ms\": 1, \"p99_ms\": 900}"
                        .formatted(
                                stage.getLabel(),
                                1 << List.of(FreshnessStage.values()).indexOf(stage)))
                .collect(Collectors.joining(", ", "\"latencies\": {", "}"));
        overview = formatOverview("replica-0", 1, List.of(formatReplica("replica-0", "serving", 1)))
                .replace("\"latencies\": {}", latencies)
                .replace("\"backlog_bytes\"", "\"training_delay_ms\": 0, \"backlog_bytes\"");

        // The means are the powers of two from 1 to 256, and the log stage has the first.
        browser.awaitTexts("#freshness .legend b", texts -> texts.containsExactly("510 ms"));
    }

    @Test
    void statesThatTheMapOmitsReplicas() {
        overview = formatOverview(
                "replica-0",
                1_000,
                List.of(formatReplica("replica-0", "serving", 1), formatReplica("replica-1", "serving", 1)));

        browser.awaitTexts(
                "#lag-caption", texts -> texts.singleElement().asString().startsWith("the 2 worst of 1000"));
    }

    @Test
    void showsMarkupInNodeNamesAsText() {
        String name = "<img src=x onerror='alert(1)'>";
        overview = formatOverview(name, 1, List.of(formatReplica(name, "serving", 1)));

        browser.awaitTexts(
                "#collector, #reasons li, .replica", texts -> texts.hasSize(3).allMatch(text -> text.contains(name)));
        assertThat(browser.evaluateAsJson("document.images.length")).isEqualTo("0");
    }

    @Test
    void marksValuesAsOutdatedWhileTheNodeFailsAndThenRecovers() {
        String healthyOverview = formatOverview("replica-0", 1, List.of(formatReplica("replica-0", "serving", 1)));
        overview = healthyOverview;
        browser.awaitTexts("body:not(.outdated) #dashboard", ListAssert::isNotEmpty);

        overview = "";
        browser.awaitTexts(
                ".outdated #verdict", texts -> texts.singleElement().asString().contains("s old", "503"));

        overview = healthyOverview;
        browser.awaitTexts(".outdated", ListAssert::isEmpty);
    }

    @Test
    void withdrawsTheVerdictWhileARequestIsOverdue() {
        overview = formatOverview("replica-0", 1, List.of(formatReplica("replica-0", "serving", 1)));
        browser.awaitTexts("#verdict.degraded", ListAssert::isNotEmpty);

        // Later requests neither end nor time out.
        browser.evaluateAsJson("Boolean(window.fetch = () => new Promise(() => {}))");

        browser.awaitTexts(
                ".outdated #verdict.unknown",
                texts -> texts.singleElement().asString().contains("s old", "does not respond"));
    }

    @Test
    void spikeStopsScalingItsChartAndNoValueMovesThePanels() throws IOException {
        String template = formatOverview("replica-0", 1, List.of(formatReplica("replica-0", "serving", 1)));
        String getPositions = "[...document.querySelectorAll('#panels svg')].map(plot => plot.getBoundingClientRect())";
        browser.resizeWindow(1280);
        overview = template.replace("\"backlog_bytes\": 0", "\"backlog_bytes\": 100");
        browser.awaitTexts("#backlog text", texts -> texts.contains("100 B"));
        String positions = browser.evaluateAsJson(getPositions);

        overview = template.replace("\"backlog_bytes\": 0", "\"backlog_bytes\": 8000000000")
                .replace(
                        "\"memory_bytes\": {}",
                        "\"memory_bytes\": {\"replica_tables\": 123e6, \"trainer_tables\": 123e6, \"resident\": 123e6, \"table_limit\": 123e6}");
        browser.awaitTexts("#backlog text", texts -> texts.contains("8 GB"));
        assertThat(browser.evaluateAsJson(getPositions)).isEqualTo(positions);
        browser.saveScreenshot("status-page-1280");

        overview = "";
        browser.awaitTexts(".outdated #verdict", ListAssert::isNotEmpty);
        assertThat(browser.evaluateAsJson(getPositions)).isEqualTo(positions);

        overview = template.replace("\"backlog_bytes\": 0", "\"backlog_bytes\": 100");
        browser.awaitTexts("#backlog text", texts -> texts.contains("100 B"));
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 1120, 1500})
    void noTextIsHiddenOrOverlaps(int widthPixels) throws IOException {
        String objectives = IntStream.range(0, 8)
                .mapToObj("{\"name\": \"long_objective_%d\", \"auc\": 0.712}"::formatted)
                .toList()
                .toString();
        browser.resizeWindow(widthPixels);
        overview = formatOverview("replica-0", 1, List.of(formatReplica("replica-0", "serving", 1)))
                .replace("\"objectives\": []", "\"objectives\": " + objectives)
                .replace(
                        "\"latencies\": {}",
                        "\"latencies\": {\"compute\": {\"mean_ms\": 0.0666, \"p50_ms\": 0.0544, \"p99_ms\": 0.0988}}");

        browser.awaitTexts("#auc .legend li", texts -> texts.hasSize(8));
        browser.saveScreenshot("status-page-objectives-" + widthPixels);
        assertThat(browser.evaluateAsJson("""
            [...document.querySelectorAll('.legend, td, section')]
                .filter(box => box.scrollHeight > box.clientHeight + 1 || box.scrollWidth > box.clientWidth + 1)
                .map(box => box.textContent)""")).isEqualTo("[]");
    }

    @Test
    void distantLimitStaysOffTheChartDuringAnOutage() {
        overview = formatOverview("replica-0", 1, List.of(formatReplica("replica-0", "serving", 1)))
                .replace("\"memory_bytes\": {}", "\"memory_bytes\": {\"resident\": 1e6, \"table_limit\": 1e9}");
        browser.awaitTexts("#memory path[d^=M]", texts -> texts.hasSize(1));

        overview = "";

        browser.awaitTexts(".outdated #memory path[d^=M]", texts -> texts.hasSize(1));
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            byte[] body = overview.getBytes(StandardCharsets.UTF_8);
            if (!path.equals("/v1/overview")) {
                body = Resources.toByteArray(Resources.getResource("status-page" + path));
                exchange.getResponseHeaders().set("Content-Type", URLConnection.guessContentTypeFromName(path));
            }
            exchange.sendResponseHeaders(body.length == 0 ? 503 : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static String formatReplica(String name, String state, long lagMillis) {
        return "{\"name\": \"%s\", \"state\": \"ready\", \"shards\": %s, \"states\": %s, \"lags_ms\": %s}"
                .formatted(
                        name,
                        IntStream.rangeClosed(0, SHARD_COUNT).boxed().toList(),
                        Collections.nCopies(SHARD_COUNT + 1, '"' + state + '"'),
                        Collections.nCopies(SHARD_COUNT + 1, lagMillis));
    }

    private static String formatOverview(String unreadyNode, int replicaCount, List<String> replicas) {
        return """
                {"collector": "%1$s", "refresh_interval_ms": 100,
                 "roles": [{"role": "replica", "ready_count": %2$d, "node_count": %3$d}],
                 "health": {"verdict": "degraded", "reasons": [{"severity": "degraded", "message": "Not ready: %1$s"}]},
                 "activity": {"rates": {}, "latencies": {}, "objectives": []}, "backlog_bytes": 0, "memory_bytes": {},
                 "changes": [], "shard_count": %4$d, "replicas": %5$s}
                """.formatted(unreadyNode, replicaCount - 1, replicaCount, SHARD_COUNT, replicas);
    }
}
