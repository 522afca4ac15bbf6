package dev.tuvalu.node;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a node start before the DNS record of its {@code node.host} exists or is current, as in a StatefulSet. */
final class OwnAddress {
    private static final Logger LOGGER = LoggerFactory.getLogger(OwnAddress.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final int ATTEMPTS_PER_LOG_LINE = 40;

    private OwnAddress() {}

    /** Blocks until {@code host} resolves, and with {@code mustBeLocal} to an address of this machine. Returns at once for a literal. */
    static void waitForResolution(String host, boolean mustBeLocal) {
        for (int attempt = 0; !InetAddresses.isInetAddress(host); attempt++) {
            Optional<String> error = findError(host, mustBeLocal);
            if (error.isEmpty()) {
                return;
            }
            if (attempt % ATTEMPTS_PER_LOG_LINE == 0) {
                LOGGER.warn("Waiting, because node.host={} {}", host, error.get());
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
    }

    static Optional<String> findError(String host, boolean mustBeLocal) {
        try {
            InetAddress address = InetAddress.getAllByName(host)[0];
            return !mustBeLocal || address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null
                    ? Optional.empty()
                    : Optional.of(
                            "resolves to %s, which this machine does not have".formatted(address.getHostAddress()));
        } catch (UnknownHostException | SocketException e) {
            return Optional.of("does not resolve: " + e.getMessage());
        }
    }
}
