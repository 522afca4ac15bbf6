package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.testkit.TestCertificate;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class TlsIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void anEventReachesAReplicaWithTlsOnEveryConnection() throws Exception {
        try (var cluster = TestCluster.startCluster(directory.resolve("cluster"), "--config", createTlsConfig());
                TuvaluClient client = cluster.connectClient()) {
            var batch = new EventBatchBuilder(List.of("user", "clip", "author", "category"));
            String token = client.sendEvents(batch.addEvent("like", 1, 2, 3, 4).build("first"))
                    .join()
                    .getToken();
            RowsRequest request = RowsRequest.newBuilder()
                    .setFeature("clip")
                    .addIds(2)
                    .setMinToken(token)
                    .setMaxWaitMs(30_000)
                    .build();
            assertThat(client.getRows(request).join().getPresentList()).containsExactly(true);

            String url = "--url=" + cluster.getNode("replica-0").url();
            String apiToken = "--api-token-file=" + directory.resolve("cluster/api-token");
            assertThat(url).contains("https://");
            CommandResult status =
                    CommandResult.runTuvalu("status", url, apiToken, "--ca-certificate", directory.resolve("node.pem"));
            status.assertSuccess();
            assertThat(status.output()).contains("4 of 4 storage nodes are writable");
            CommandResult.runTuvalu("status", url, apiToken).assertFailure("certification path");

            SSLContext tls = SSLContext.getInstance("TLS");
            tls.init(
                    null,
                    cluster.getLocalCluster().getEndpoint().trustManagers().getTrustManagers(),
                    null);
            URI probe = URI.create(cluster.getNode("storage-0").monitoringUrl() + "/healthz");
            assertThat(probe).hasScheme("https");
            try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
                assertThat(http.send(HttpRequest.newBuilder(probe).build(), BodyHandlers.discarding())
                                .statusCode())
                        .isEqualTo(200);
            }
        }
    }

    private Path createTlsConfig() throws IOException {
        TestCertificate.createCertificate(directory, "node").addTrustedEntry(directory.resolve("trust.p12"));
        return Files.writeString(directory.resolve("tls.conf"), """
                cluster.shards = 2
                security.tls {
                  enabled = true
                  key_store = "%1$s/node.p12"
                  trust_store = "%1$s/trust.p12"
                  password_file = "%1$s/password"
                }
                """.formatted(directory));
    }
}
