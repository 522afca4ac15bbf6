package dev.tuvalu.node.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoringGrpc;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends scoring requests to a {@link LoopbackServer}. A failed request throws. Not thread-safe. */
final class SyntheticClient implements AutoCloseable {
    static final int REQUESTS_PER_PROTOCOL = 16;

    private static final int DISTINCT_REQUEST_COUNT = 64;
    private static final int TYPICAL_CANDIDATE_COUNT = 200;

    /** Long, because the first requests also load classes, possibly on a machine that is short of CPU. */
    private static final int TIMEOUT_MILLIS = 60_000;

    private final Schema schema;
    private final String authorization;
    private final URI scoreUri;
    private final ManagedChannel connection;
    private final Channel channel;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<ScoreRequest> requests;
    private final List<byte[]> jsonBodies;

    SyntheticClient(String host, int port, String apiToken, Schema schema) {
        this.schema = schema;
        this.authorization = "Bearer " + apiToken;
        this.scoreUri = URI.create("http://%s/v1/score".formatted(HostAndPort.fromParts(host, port)));
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), authorization);
        this.connection = Grpc.newChannelBuilderForAddress(host, port, InsecureChannelCredentials.create())
                .proxyDetector(_ -> null)
                .directExecutor()
                .disableRetry()
                .build();
        this.channel = ClientInterceptors.intercept(connection, MetadataUtils.newAttachHeadersInterceptor(headers));
        this.requests = Stream.generate(this::createRequest)
                .limit(DISTINCT_REQUEST_COUNT)
                .toList();
        this.jsonBodies = requests.stream().map(this::formatJson).toList();
    }

    /** Sends concurrent requests and waits for their responses. */
    void sendGrpcRequests() {
        var scoring = ScoringGrpc.newFutureStub(channel).withDeadlineAfter(Duration.ofMillis(TIMEOUT_MILLIS));
        Futures.getUnchecked(Futures.allAsList(random.ints(REQUESTS_PER_PROTOCOL, 0, requests.size())
                .mapToObj(index -> scoring.score(requests.get(index)))
                .toList()));
    }

    void sendHttpRequests() {
        random.ints(REQUESTS_PER_PROTOCOL, 0, jsonBodies.size()).forEach(index -> postJson(jsonBodies.get(index)));
    }

    @Override
    public void close() {
        connection.shutdownNow();
    }

    /** Uses the JDK's smaller HTTP client, because the JIT also has to compile the client. */
    private void postJson(byte[] body) {
        try {
            var http = (HttpURLConnection) scoreUri.toURL().openConnection(Proxy.NO_PROXY);
            http.setRequestProperty("Authorization", authorization);
            http.setRequestProperty("Content-Type", "application/json");
            http.setReadTimeout(TIMEOUT_MILLIS);
            http.setDoOutput(true);
            http.getOutputStream().write(body);
            try (InputStream response = http.getInputStream()) {
                response.readAllBytes();
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** The IDs vary in length, because a branch that the warm-up never took discards compiled code. */
    private ScoreRequest createRequest() {
        int candidateCount =
                random.nextBoolean() ? TYPICAL_CANDIDATE_COUNT : random.nextInt(1, ReplicaWorkload.MAX_CANDIDATES);
        candidateCount =
                Math.min(candidateCount, RequestLimits.fromSchema(schema).maxCandidates());
        var request = ScoreRequest.newBuilder().setAllowStale(random.nextInt(8) == 0);
        if (random.nextBoolean()) {
            request.setMinToken(Token.of(0, random.nextInt(1, 1 << 20)).encode())
                    .setMaxWaitMs(40);
        }
        for (Schema.Feature feature : schema.features()) {
            Column.Builder column = request.addColumnsBuilder().setFeature(feature.name());
            random.longs(feature.side() == Schema.Side.CANDIDATE ? candidateCount : 1)
                    .forEach(id -> column.addIds(id >>> random.nextInt(Long.SIZE)));
        }
        return request.build();
    }

    /** Feature names and tokens contain no character that JSON escapes. */
    private byte[] formatJson(ScoreRequest request) {
        Map<Boolean, List<Column>> columnsByIsCandidate = request.getColumnsList().stream()
                .collect(Collectors.partitioningBy(column -> schema.features()
                                .get(schema.findFeature(column.getFeature()))
                                .side()
                        == Schema.Side.CANDIDATE));
        List<Column> candidateColumns = requireNonNull(columnsByIsCandidate.get(true));
        var json = new StringJoiner(", ", "{", "}");
        requireNonNull(columnsByIsCandidate.get(false)).forEach(column -> json.add(formatField(column, 0)));
        json.add(IntStream.range(0, candidateColumns.getFirst().getIdsCount())
                .mapToObj(index -> candidateColumns.stream()
                        .map(column -> formatField(column, index))
                        .collect(Collectors.joining(", ", "{", "}")))
                .collect(Collectors.joining(", ", "\"candidates\": [", "]")));
        if (request.hasMaxWaitMs()) {
            json.add("\"min_token\": \"%s\", \"max_wait_ms\": %d"
                    .formatted(request.getMinToken(), request.getMaxWaitMs()));
        }
        return json.add("\"allow_stale\": " + request.getAllowStale())
                .toString()
                .getBytes(UTF_8);
    }

    /** Writes IDs above 2^53 as strings, as a JavaScript client must. */
    private String formatField(Column column, int index) {
        long id = column.getIds(index);
        String quote = id >>> 53 == 0 ? "" : "\"";
        String value = quote + Long.toUnsignedString(id) + quote;
        boolean isList =
                schema.getFeature(schema.findFeature(column.getFeature())).isList();
        return '"' + column.getFeature() + "\": " + (isList ? "[" + value + "]" : value);
    }
}
