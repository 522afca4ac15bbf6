package dev.tuvalu.frontend;

import static dev.tuvalu.frontend.ServerFixture.API_TOKEN;
import static dev.tuvalu.frontend.ServerFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.frontend.admission.AccessControl;
import dev.tuvalu.frontend.http.MonitoringServer;
import dev.tuvalu.testkit.TestCertificate;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
    @TempDir
    Path directory;

    @Test
    void requiresTokenForMetricsAndReflectionBeyondLoopback() {
        Path tokenFile = directory.resolve("api-token");
        SecretFiles.writePrivateFile(tokenFile, API_TOKEN);
        var access = new AccessControl(
                new SecuritySettings(Optional.empty(), Optional.of(tokenFile), Optional.empty()), false);
        assertThatThrownBy(() -> access.checkAccess(AccessControl.Level.OPEN_ON_LOOPBACK, null))
                .isInstanceOf(TuvaluException.class);
        access.checkAccess(AccessControl.Level.OPEN_ON_LOOPBACK, "bearer " + API_TOKEN);
        access.checkAccess(AccessControl.Level.OPEN, null);
    }

    @Test
    void servesBothProtocolsOverTlsOnlyToClientsThatTrustTheCertificate() throws Exception {
        try (var fixture = new ServerFixture(directory, createTlsConfig())) {
            String url = fixture.getUrl().replace("http:", "https:");
            TrustManagerFactory trust =
                    fixture.settings.security().tls().orElseThrow().createTrustManagerFactory();
            var sslContext = SSLContext.getInstance("TLS");
            sslContext.init(null, trust.getTrustManagers(), null);
            var settings = ClientSettings.newBuilder(API_TOKEN).setReadTimeout(TIMEOUT);
            try (var distrusting = NodeClient.connect(url, settings.build());
                    var trusting = NodeClient.connect(
                            url, settings.setTrustManagers(trust).build());
                    var http = HttpClient.newBuilder().sslContext(sslContext).build()) {
                assertThat(trusting.getStatus().join().getName()).isEqualTo("replica-0");
                var request =
                        HttpRequest.newBuilder(URI.create(url + "/readyz")).build();
                assertThat(http.send(request, HttpResponse.BodyHandlers.ofString())
                                .statusCode())
                        .isEqualTo(200);
                assertThat(distrusting.getStatus().handle((_, error) -> error).join())
                        .isInstanceOf(TuvaluException.class);
            }
            assertThatIOException().isThrownBy(() -> fixture.getPath("/readyz"));
        }
    }

    @Test
    void monitoringPortServesProbesOverTls() throws Exception {
        try (var fixture = new ServerFixture(directory, createTlsConfig());
                var server = MonitoringServer.start(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        fixture.settings.security(),
                        new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                        () -> "")) {
            TrustManagerFactory trust =
                    fixture.settings.security().tls().orElseThrow().createTrustManagerFactory();
            var sslContext = SSLContext.getInstance("TLS");
            sslContext.init(null, trust.getTrustManagers(), null);
            var request = HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + server.getPort() + "/readyz"));
            try (var http = HttpClient.newBuilder().sslContext(sslContext).build()) {
                assertThat(http.send(request.build(), BodyHandlers.ofString()).body())
                        .contains("ok");
            }
        }
    }

    private Map<String, Object> createTlsConfig() throws IOException {
        var certificate = TestCertificate.createCertificate(directory, "node");
        return Map.of(
                "security.tls.enabled", true,
                "security.tls.key_store", certificate.keyStore().toString(),
                "security.tls.password_file", certificate.passwordFile().toString());
    }
}
