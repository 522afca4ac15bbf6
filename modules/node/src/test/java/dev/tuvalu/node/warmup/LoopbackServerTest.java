package dev.tuvalu.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.core.service.AdminService;
import dev.tuvalu.frontend.NodeServices;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoopbackServerTest {
    private static final int ROUND_COUNT = 10;

    @ParameterizedTest
    @ValueSource(strings = {"", "model.features=[item]", "features.clip.side=request, model.dimension=3"})
    void everyGrpcAndHttpRequestSucceeds(String schemaOverrides, @TempDir Path directory) {
        Path secret = directory.resolve("secret");
        SecretFiles.writePrivateFile(secret, "s".repeat(43));
        Config config = ConfigFactory.parseString(schemaOverrides)
                .withFallback(ConfigFactory.parseMap(
                        Map.of("security.api_token_file", secret.toString(), "table.segments", 4)))
                .withFallback(ConfigFactory.load());
        // The requests need only the readiness of the node.
        var admin = (AdminService) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {AdminService.class}, (_, _, _) -> true);

        Schema schema = Schema.fromConfig(config);
        var requests = new SyntheticRequests(schema);
        var ingestServices = new NodeServices(admin, new IngestWorkload(schema), null, null);

        try (var workload = new ReplicaWorkload(schema, config);
                var server = new LoopbackServer(
                        schema, config, new NodeServices(admin, null, workload, null), requests::drawScoreRequest);
                var ingestServer = new LoopbackServer(schema, config, ingestServices, requests::drawBatch)) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                server.runRound();
                ingestServer.runRound();
            }

            assertThat(WarmUp.countScoringRequests(server.getMetrics()))
                    .isEqualTo(ROUND_COUNT * 2 * SyntheticClient.REQUESTS_PER_PROTOCOL);
        }
    }
}
