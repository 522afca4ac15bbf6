package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The credentials, timeouts and bounds of a client. See {@link Builder} for their meanings and defaults. */
public record ClientSettings(
        String apiToken,
        @Nullable TrustManagerFactory trustManagers,
        Duration ingestTimeout,
        Duration readTimeout,
        Duration minHedgeDelay,
        int connectionsPerNode,
        long maxInFlightBytes,
        String zone) {
    public ClientSettings {
        checkArgument(!apiToken.isBlank(), "apiToken is blank; expected the cluster's API token");
        checkArgument(
                ingestTimeout.compareTo(Duration.ZERO) > 0,
                "ingestTimeout is %s; expected a positive duration",
                ingestTimeout);
        checkArgument(
                readTimeout.compareTo(Duration.ZERO) > 0,
                "readTimeout is %s; expected a positive duration",
                readTimeout);
        checkArgument(
                minHedgeDelay.compareTo(Duration.ZERO) > 0,
                "minHedgeDelay is %s; expected a positive duration",
                minHedgeDelay);
        checkArgument(connectionsPerNode > 0, "connectionsPerNode is %s; expected at least 1", connectionsPerNode);
        checkArgument(maxInFlightBytes > 0, "maxInFlightBytes is %s; expected at least 1", maxInFlightBytes);
    }

    public static Builder newBuilder(String apiToken) {
        return new Builder(apiToken);
    }

    /** Omits the API token. */
    @Override
    public String toString() {
        return "ClientSettings[ingestTimeout=%s, readTimeout=%s]".formatted(ingestTimeout, readTimeout);
    }

    /** Builds settings from the defaults. */
    public static final class Builder {
        private final String apiToken;
        private @Nullable TrustManagerFactory trustManagers;
        private Duration ingestTimeout = Duration.ofSeconds(30);
        private Duration readTimeout = Duration.ofSeconds(5);
        private Duration minHedgeDelay = Duration.ofMillis(3);
        private int connectionsPerNode = 2;
        private long maxInFlightBytes = 256L << 20;
        private String zone = "";

        private Builder(String apiToken) {
            this.apiToken = apiToken;
        }

        /** Sets the certificate authorities trusted for https URLs. The default is the JDK's trust store. */
        @CanIgnoreReturnValue
        public Builder setTrustManagers(@Nullable TrustManagerFactory trustManagers) {
            this.trustManagers = trustManagers;
            return this;
        }

        /** Sets the timeout of a batch or a barrier, retries included. The default is 30 s. */
        @CanIgnoreReturnValue
        public Builder setIngestTimeout(Duration ingestTimeout) {
            this.ingestTimeout = ingestTimeout;
            return this;
        }

        /** Sets the timeout of every other call, to which a request's max_wait_ms is added. The default is 5 s. */
        @CanIgnoreReturnValue
        public Builder setReadTimeout(Duration readTimeout) {
            this.readTimeout = readTimeout;
            return this;
        }

        /** Sets the lower bound of the hedge delay, which follows the 95th percentile of reads. The default is 3 ms. */
        @CanIgnoreReturnValue
        public Builder setMinHedgeDelay(Duration minHedgeDelay) {
            this.minHedgeDelay = minHedgeDelay;
            return this;
        }

        /** Sets the connection count. A node serves each connection on one thread. The default is 2. */
        @CanIgnoreReturnValue
        public Builder setConnectionsPerNode(int connectionsPerNode) {
            this.connectionsPerNode = connectionsPerNode;
            return this;
        }

        /** Sets the bound on pending batches and, separately, on pending reads. The default is 256 MiB. */
        @CanIgnoreReturnValue
        public Builder setMaxInFlightBytes(long maxInFlightBytes) {
            this.maxInFlightBytes = maxInFlightBytes;
            return this;
        }

        /**
         * Sets the {@code node.zone} of this client's machine. Reads then go to that zone's replicas while those are healthy and
         * fast. The default, the empty string, spreads reads over all zones.
         */
        @CanIgnoreReturnValue
        public Builder setZone(String zone) {
            this.zone = zone;
            return this;
        }

        public ClientSettings build() {
            return new ClientSettings(
                    apiToken,
                    trustManagers,
                    ingestTimeout,
                    readTimeout,
                    minHedgeDelay,
                    connectionsPerNode,
                    maxInFlightBytes,
                    zone);
        }
    }
}
