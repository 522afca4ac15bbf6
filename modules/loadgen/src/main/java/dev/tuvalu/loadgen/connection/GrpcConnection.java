package dev.tuvalu.loadgen.connection;

import com.google.common.base.Suppliers;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.ExportShardResponse;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.TuvaluClient;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Reaches a real cluster through the Java client. */
public final class GrpcConnection implements ClusterConnection, AutoCloseable {
    private final ClientSettings settings;
    private final TuvaluClient client;
    private final Map<String, NodeClient> nodeClientsByUrl = new ConcurrentHashMap<>();
    private final Supplier<HttpClient> httpClient = Suppliers.memoize(this::createHttpClient);

    public GrpcConnection(List<String> seedUrls, ClientSettings settings) {
        this.settings = settings;
        this.client = TuvaluClient.connect(seedUrls, settings);
    }

    @Override
    public Topology getTopology() {
        return client.getTopology();
    }

    @Override
    public CompletableFuture<String> sendEvents(SendEventsRequest request, CallListener listener) {
        return client.sendEvents(request, listener).thenApply(TokenResponse::getToken);
    }

    @Override
    public CompletableFuture<String> createBarrier() {
        return client.createBarrier().thenApply(TokenResponse::getToken);
    }

    @Override
    public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request, CallListener listener) {
        return client.scoreCandidates(request, listener);
    }

    @Override
    public CompletableFuture<ScoreResponse> scoreCandidates(Topology.Node node, ScoreRequest request) {
        return getNodeClient(node).scoreCandidates(request);
    }

    @Override
    public CompletableFuture<RowsResponse> getRows(RowsRequest request) {
        return client.getRows(request);
    }

    @Override
    public CompletableFuture<RowsResponse> getRows(Topology.Node node, RowsRequest request) {
        return getNodeClient(node).getRows(request);
    }

    @Override
    public CompletableFuture<StatusResponse> getStatus(Topology.Node node) {
        return getNodeClient(node).getStatus();
    }

    @Override
    public CompletableFuture<DigestResponse> getDigest(Topology.Node node, DigestRequest request) {
        return getNodeClient(node).getDigest(request);
    }

    public CompletableFuture<TokenResponse> sendBatch(SendEventsRequest request, CallListener listener) {
        return client.sendEvents(request, listener);
    }

    /** Returns the operation's token. */
    public CompletableFuture<String> sendOperation(SendOperationRequest request) {
        return client.sendOperation(request).thenApply(TokenResponse::getToken);
    }

    public CompletableFuture<SourceList> listSources() {
        return client.listSources();
    }

    public CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request) {
        return client.updateSources(request);
    }

    public CompletableFuture<ExportShardResponse> exportShard(Topology.Node node, ExportShardRequest request) {
        return getNodeClient(node).exportShard(request);
    }

    @Override
    public CompletableFuture<String> getMetrics(Topology.Node node) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.getUrl() + "/metrics"))
                .header("Authorization", "Bearer " + settings.apiToken())
                .timeout(settings.readTimeout())
                .build();
        return httpClient
                .get()
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(HttpResponse::body);
    }

    @Override
    public void close() {
        client.close();
        nodeClientsByUrl.values().forEach(NodeClient::close);
    }

    private HttpClient createHttpClient() {
        TrustManagerFactory trustManagers = settings.trustManagers();
        try {
            SSLContext tls = SSLContext.getInstance("TLS");
            tls.init(null, trustManagers == null ? null : trustManagers.getTrustManagers(), null);
            return HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .sslContext(tls)
                    .build();
        } catch (GeneralSecurityException error) {
            throw new IllegalStateException("The JDK provides no TLS context", error);
        }
    }

    public NodeClient getNodeClient(Topology.Node node) {
        return nodeClientsByUrl.computeIfAbsent(node.getUrl(), url -> NodeClient.connect(url, settings));
    }
}
