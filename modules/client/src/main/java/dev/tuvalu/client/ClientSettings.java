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
        Duration hedgeDelay,
        int connectionsPerNode,
        long maxInFlightBytes) {
    public ClientSettings {
        checkArgument(!apiToken.isBlank(), "apiToken is blank; expected the cluster's API token");
        checkArgument(ingestTimeout.isPositive(), "ingestTimeout is %s; expected a positive duration", ingestTimeout);
        checkArgument(readTimeout.isPositive(), "readTimeout is %s; expected a positive duration", readTimeout);
        checkArgument(hedgeDelay.isPositive(), "hedgeDelay is %s; expected a positive duration", hedgeDelay);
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
        private Duration hedgeDelay = Duration.ofMillis(15);
        private int connectionsPerNode = 2;
        private long maxInFlightBytes = 256L << 20;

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

        /** Sets the delay after which an unanswered read is also sent to another replica. The default is 15 ms. */
        @CanIgnoreReturnValue
        public Builder setHedgeDelay(Duration hedgeDelay) {
            this.hedgeDelay = hedgeDelay;
            return this;
        }

        /** Sets the connection count. A node serves each connection on one thread. The default is 2. */
        @CanIgnoreReturnValue
        public Builder setConnectionsPerNode(int connectionsPerNode) {
            this.connectionsPerNode = connectionsPerNode;
            return this;
        }

        /** Sets the bound on unanswered batches and, separately, on unanswered reads. The default is 256 MiB. */
        @CanIgnoreReturnValue
        public Builder setMaxInFlightBytes(long maxInFlightBytes) {
            this.maxInFlightBytes = maxInFlightBytes;
            return this;
        }

        public ClientSettings build() {
            return new ClientSettings(
                    apiToken,
                    trustManagers,
                    ingestTimeout,
                    readTimeout,
                    hedgeDelay,
                    connectionsPerNode,
                    maxInFlightBytes);
        }
    }
}
