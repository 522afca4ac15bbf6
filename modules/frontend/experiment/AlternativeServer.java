package dev.tuvalu.frontend;

import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.ScoringGrpc;
import io.grpc.BindableService;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.net.InetSocketAddress;

/** Serves the fake scorer without authentication, validation or metrics. Arguments: PORT armeria|direct|pool. */
final class AlternativeServer {
    public static void main(String[] arguments) throws Exception {
        var scorer = new BenchmarkServer();
        var service = new ScoringGrpc.ScoringImplBase() {
            @Override
            public void score(ScoreRequest request, StreamObserver<ScoreResponse> observer) {
                observer.onNext(scorer.scoreCandidates(request).join());
                observer.onCompleted();
            }
        };
        var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0]));
        switch (arguments[1]) {
            case "armeria" -> Armeria.startServer(address, service);
            case "direct" -> NettyServerBuilder.forAddress(address).addService(service).directExecutor().build().start();
            default -> NettyServerBuilder.forAddress(address).addService(service).build().start();
        }
        scorer.reportCosts();
    }

    private static final class Armeria {
        static void startServer(InetSocketAddress address, BindableService service) {
            Server.builder().http(address).workerGroup(1).service(GrpcService.builder().addService(service).build())
                    .build().start().join();
        }
    }
}
