package dev.tuvalu.node.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.Uninterruptibles;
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
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Sends requests to a {@link LoopbackServer}. A failed request throws. Not thread-safe. */
final class SyntheticClient implements AutoCloseable {
    static final int REQUESTS_PER_PROTOCOL = 16;

    private static final int DISTINCT_REQUEST_COUNT = 64;

    /** Long, because the first requests also load classes, possibly on a machine that is short of CPU. */
    private static final int TIMEOUT_MILLIS = 60_000;

    private final String authorization;
    private final URI serverUri;
    private final ManagedChannel connection;
    private final Channel channel;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<SyntheticRequest> requests;

    SyntheticClient(String host, int port, String apiToken, Supplier<SyntheticRequest> createRequest) {
        this.authorization = "Bearer " + apiToken;
        this.serverUri = URI.create("http://%s/".formatted(HostAndPort.fromParts(host, port)));
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), authorization);
        this.connection = Grpc.newChannelBuilderForAddress(host, port, InsecureChannelCredentials.create())
                .proxyDetector(_ -> null)
                .directExecutor()
                .disableRetry()
                .build();
        this.channel = ClientInterceptors.intercept(connection, MetadataUtils.newAttachHeadersInterceptor(headers));
        this.requests =
                Stream.generate(createRequest).limit(DISTINCT_REQUEST_COUNT).toList();
    }

    /** Sends concurrent requests and waits for their responses. */
    void sendGrpcRequests() {
        List<ListenableFuture<?>> responses = drawRequests()
                .<ListenableFuture<?>>map(request -> request.startGrpcCall().apply(channel))
                .toList();
        try {
            Uninterruptibles.getUninterruptibly(Futures.allAsList(responses), Duration.ofMillis(TIMEOUT_MILLIS));
        } catch (ExecutionException | TimeoutException error) {
            throw new IllegalStateException("A gRPC call to " + serverUri + " failed", error);
        }
    }

    void sendHttpRequests() {
        drawRequests().forEach(this::postJson);
    }

    @Override
    public void close() {
        connection.shutdownNow();
    }

    private Stream<SyntheticRequest> drawRequests() {
        return random.ints(REQUESTS_PER_PROTOCOL, 0, requests.size()).mapToObj(requests::get);
    }

    /** Uses the JDK's smaller HTTP client, because the JIT also has to compile the client. */
    private void postJson(SyntheticRequest request) {
        try {
            var http = (HttpURLConnection)
                    serverUri.resolve(request.httpPath()).toURL().openConnection(Proxy.NO_PROXY);
            http.setRequestProperty("Authorization", authorization);
            http.setRequestProperty("Content-Type", "application/json");
            http.setReadTimeout(TIMEOUT_MILLIS);
            http.setDoOutput(true);
            http.getOutputStream().write(request.json().getBytes(UTF_8));
            try (InputStream response = http.getInputStream()) {
                response.readAllBytes();
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
