package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ConsumerMetricsTest {
    private final AtomicLong nowSeconds = new AtomicLong();
    private final ConsumerMetrics metrics = new ConsumerMetrics(() -> TimeUnit.SECONDS.toNanos(nowSeconds.get()));

    @Test
    void omitsTheLagWhileALeaderDoesNotRespond() throws IOException {
        assertThat(scrapeLag()).isEmpty();
        nowSeconds.set(6);
        metrics.recordLag(OptionalLong.of(0));
        assertThat(scrapeLag()).isEmpty();

        metrics.recordResponses();
        metrics.recordLag(OptionalLong.of(7));
        assertThat(scrapeLag()).containsExactly("tuvalu_consumer_lag_offsets 7.0");
    }

    @Test
    void omitsALagThatIsOlderThanAMinute() throws IOException {
        metrics.recordLag(OptionalLong.of(7));
        nowSeconds.set(60);
        assertThat(scrapeLag()).hasSize(1);
        nowSeconds.set(61);
        assertThat(scrapeLag()).isEmpty();
    }

    private List<String> scrapeLag() throws IOException {
        return scrapeLag(metrics);
    }

    static List<String> scrapeLag(ConsumerMetrics metrics) throws IOException {
        try (var server = metrics.startServer(HostAndPort.fromHost("127.0.0.1"))) {
            return Resources.toString(
                            URI.create("http://127.0.0.1:" + server.getPort() + "/metrics")
                                    .toURL(),
                            UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("tuvalu_consumer_lag_offsets"))
                    .toList();
        }
    }
}
