import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.EventSender;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.ScoreRequestBuilder;
import dev.tuvalu.client.TuvaluClient;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * Sends events and scoring requests through the Java client, with its default settings, until its standard input ends. It exits with
 * 1 if a call failed, a response was stale, or an event count is not exact. Arguments: the API token file, then the seed URLs.
 */
private static final int USER_COUNT = 200;

private static final long FIRST_ID = 7_000_000_000_000L;
private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);
private static final Duration MAX_WAIT = Duration.ofSeconds(10);

/** gRPC would log a stack trace for each lookup of a restarting pod's name. */
private static final Logger GRPC_LOGGER = Logger.getLogger("io.grpc");

private final Map<String, LongAdder> callCounts = new ConcurrentSkipListMap<>();
private final Map<String, LongAccumulator> maxMillis = new ConcurrentSkipListMap<>();
private final Queue<String> failures = new ConcurrentLinkedQueue<>();
private final Set<CompletableFuture<?>> pendingCalls = ConcurrentHashMap.newKeySet();

void main(String[] arguments) throws Exception {
    GRPC_LOGGER.setLevel(Level.SEVERE);
    var settings = ClientSettings.newBuilder(Files.readAllLines(Path.of(arguments[0])).getFirst()).build();
    Thread input = Thread.startVirtualThread(IO::readln);
    try (var client = TuvaluClient.connect(List.of(arguments).subList(1, arguments.length), settings);
            var sender = new EventSender(client, List.of("user", "clip", "author", "category"), 100, Duration.ofMillis(5))) {
        int roundCount = 0;
        while (!input.join(ROUND_INTERVAL)) {
            startRound(client, sender);
            roundCount++;
        }
        CompletableFuture.allOf(pendingCalls.toArray(CompletableFuture[]::new)).join();
        checkEventCounts(client, settings, roundCount);
    }
    callCounts.forEach((name, count) ->
            IO.println("Java client: %s calls of %s, the longest %s ms".formatted(count, name, maxMillis.get(name))));
    IO.println("Java client: %d failures".formatted(failures.size()));
    failures.stream().limit(20).forEach(IO::println);
    System.exit(failures.isEmpty() ? 0 : 1);
}

/** Sends one event of each user, scores for every tenth, and waits for the last event to be reflected. */
private void startRound(TuvaluClient client, EventSender sender) {
    for (int index = 0; index < USER_COUNT; index++) {
        long id = FIRST_ID + index;
        CompletableFuture<Token> token = sender.sendEvent(index % 2 == 0 ? "like" : "skip", id, id, id, id);
        trackCall("sendEvent", token);
        if (index % 10 == 0) {
            trackCall("scoreCandidates", requestScores(client, createRequest(id), false));
        }
        if (index == USER_COUNT - 1) {
            trackCall("sendEvent and scoreCandidates with its token", token.thenCompose(acknowledged ->
                    requestScores(client, createRequest(id).setMinToken(acknowledged.encode(), MAX_WAIT), true)));
        }
    }
}

private static ScoreRequestBuilder createRequest(long userId) {
    var request = new ScoreRequestBuilder(List.of("clip", "author", "category")).addRequestId("user", userId);
    LongStream.range(FIRST_ID, FIRST_ID + 50).forEach(id -> request.addCandidate(id, id, id));
    return request;
}

private static CompletableFuture<ScoreResponse> requestScores(TuvaluClient client, ScoreRequestBuilder request, boolean hasToken) {
    return client.scoreCandidates(request.build()).thenApply(response -> {
        if (response.getStale() || (hasToken && !response.getTokenReflected())) {
            throw new IllegalStateException("Outdated scores: stale=%s, age_ms=%d".formatted(response.getStale(), response.getAgeMs()));
        }
        return response;
    });
}

private void trackCall(String name, CompletableFuture<?> call) {
    long startNanos = System.nanoTime();
    CompletableFuture<?> recorded = call.handle((_, error) -> {
        callCounts.computeIfAbsent(name, _ -> new LongAdder()).increment();
        maxMillis.computeIfAbsent(name, _ -> new LongAccumulator(Math::max, 0)).accumulate((System.nanoTime() - startNanos) / 1_000_000);
        return error != null && failures.add("%s %s: %s".formatted(Instant.now(), name, error));
    });
    pendingCalls.add(recorded);
    recorded.thenRun(() -> pendingCalls.remove(recorded));
}

private void checkEventCounts(TuvaluClient client, ClientSettings settings, int expectedCount) {
    var request = RowsRequest.newBuilder()
            .setFeature("user")
            .addAllIds(LongStream.range(FIRST_ID, FIRST_ID + USER_COUNT).boxed().toList())
            .setMinToken(client.createBarrier().join().getToken())
            .setMaxWaitMs((int) MAX_WAIT.toMillis());
    String trainerUrl = client.getTopology().getNodesList().stream()
            .filter(node -> node.getRole().equals("trainer"))
            .findFirst()
            .orElseThrow()
            .getUrl();
    RowsResponse rows;
    try (var trainer = NodeClient.connect(trainerUrl, settings)) {
        rows = trainer.getRows(request.build()).join();
    }
    if (!rows.getEventCountsList().equals(Collections.nCopies(USER_COUNT, (long) expectedCount))) {
        failures.add("Expected event_count=%d for each user, got %s".formatted(expectedCount, rows.getEventCountsList()));
    }
}
