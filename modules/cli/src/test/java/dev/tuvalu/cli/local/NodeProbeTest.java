package dev.tuvalu.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.storage.bookkeeper.BookieMaintenance;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeProbeTest {
    @Test
    void ignoresAFailedDiskWriteOfALoadingCopy() {
        assertThatCode(() -> checkLoadingCopy("Cannot write the dormant rows of shard 0"))
                .doesNotThrowAnyException();
    }

    @Test
    void failsForACopyThatExceedsTheMemory() {
        assertThatThrownBy(() -> checkLoadingCopy("Shard 0 does not fit."))
                .hasMessageContaining("trainer-0: Shard 0 does not fit.");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "200 | ok | true",
                "503 | The copies of a replaced disk have yet to be rebuilt | false",
                "503 | " + BookieMaintenance.READ_ONLY_REASON + " | true"
            })
    void listeningStorageNodeIsReadyOnlyIfItsProbeSucceedsOrItIsReadOnly(int status, String body, boolean isReady)
            throws IOException {
        HttpServer server = HttpServer.create(NodeSlot.toSocketAddress(0), /* backlog= */ 0);
        server.createContext("/readyz", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(status, body.length());
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
        server.start();
        try {
            int port = server.getAddress().getPort();
            String monitoringUrl = "http://%s:%d".formatted(NodeSlot.HOST, port);
            var node = new LocalNode("storage-0", NodeRole.STORAGE, 0, "", port, null, monitoringUrl, null, null);
            ClientSettings settings = ClientSettings.newBuilder("token")
                    .setReadTimeout(Duration.ofMinutes(1))
                    .build();

            assertThat(NodeProbe.isReady(node, settings)).isEqualTo(isReady);
        } finally {
            server.stop(0);
        }
    }

    private static void checkLoadingCopy(String error) {
        NodeProbe.checkShardsFit(
                "trainer-0",
                StatusResponse.newBuilder()
                        .addShards(ShardStatus.newBuilder().setState("loading").setError(error))
                        .build());
    }
}
