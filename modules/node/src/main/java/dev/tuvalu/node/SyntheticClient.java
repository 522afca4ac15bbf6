package dev.tuvalu.node;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.RowsGrpc;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoringGrpc;
import dev.tuvalu.core.data.Schema;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Sends the gRPC requests of a {@link LoopbackCluster}. Not thread-safe. */
final class SyntheticClient implements AutoCloseable {
    private static final int DISTINCT_REQUEST_COUNT = 64;
    private static final int SCORE_REQUESTS_PER_ROUND = 16;
    private static final int TYPICAL_CANDIDATE_COUNT = 200;
    private static final int TIMEOUT_SECONDS = 5;

    private final Schema schema;
    private final ManagedChannel connection;
    private final Channel channel;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<ScoreRequest> scoreRequests;
    private long roundCount;

    SyntheticClient(String host, int port, String apiToken, Schema schema) {
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + apiToken);
        this.schema = schema;
        this.connection = Grpc.newChannelBuilderForAddress(host, port, InsecureChannelCredentials.create())
                .proxyDetector(_ -> null)
                .directExecutor()
                .disableRetry()
                .build();
        this.channel = ClientInterceptors.intercept(connection, MetadataUtils.newAttachHeadersInterceptor(headers));
        this.scoreRequests = Stream.generate(this::createScoreRequest)
                .limit(DISTINCT_REQUEST_COUNT)
                .toList();
    }

    /** Sends concurrent scoring requests and a row read that waits for this round's step; returns whether all succeeded. */
    boolean sendRequests() {
        var responses = new ArrayList<Future<?>>();
        responses.add(RowsGrpc.newFutureStub(channel)
                .getRows(RowsRequest.newBuilder()
                        .setFeature(schema.features().getFirst().name())
                        .addAllIds(drawIds(random.nextInt(1, 64)))
                        .setMaxWaitMs(1000)
                        .setMinToken(Token.of(0, ++roundCount).encode())
                        .build()));
        var scoring = ScoringGrpc.newFutureStub(channel);
        for (int index = 0; index < SCORE_REQUESTS_PER_ROUND; index++) {
            responses.add(scoring.score(scoreRequests.get(random.nextInt(scoreRequests.size()))));
        }
        try {
            for (Future<?> response : responses) {
                response.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
            }
            return true;
        } catch (ExecutionException | TimeoutException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    @Override
    public void close() {
        connection.shutdownNow();
    }

    private ScoreRequest createScoreRequest() {
        int candidateCount =
                random.nextBoolean() ? TYPICAL_CANDIDATE_COUNT : random.nextInt(1, 2 * TYPICAL_CANDIDATE_COUNT);
        var request = ScoreRequest.newBuilder().setAllowStale(random.nextInt(8) == 0);
        for (Schema.Feature feature : schema.features()) {
            request.addColumns(Column.newBuilder()
                    .setFeature(feature.name())
                    .addAllIds(drawIds(feature.side() == Schema.Side.CANDIDATE ? candidateCount : 1)));
        }
        return request.build();
    }

    /** Some IDs repeat and some have no row, because a branch that the warm-up never took discards compiled code. */
    private List<Long> drawIds(int count) {
        return random.longs(count, 0, SyntheticOwner.ID_COUNT * 9 / 8).boxed().toList();
    }
}
