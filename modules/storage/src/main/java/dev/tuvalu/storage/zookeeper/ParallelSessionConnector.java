package dev.tuvalu.storage.zookeeper;

import com.google.common.base.Stopwatch;
import dev.tuvalu.api.Backoff;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects to every ZooKeeper server at once and keeps the first session that has this client's metadata. */
final class ParallelSessionConnector {
    private static final Logger LOGGER = LoggerFactory.getLogger(ParallelSessionConnector.class);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(40);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(250);

    /** A server refuses sessions during an election, and every failover waits for the first attempt after it. */
    private static final Duration ELECTION_DURATION = Duration.ofSeconds(2);

    private static final Duration REFUSAL_RETRY_DELAY = Duration.ofSeconds(1);

    /** A slow server joins the race this late, so it wins only if the others are unusable. */
    private static final Duration SLOW_SERVER_DELAY = Duration.ofSeconds(1);

    private final List<String> servers;
    private final MetadataIdentity identity;
    private final Consumer<ZooKeeper> authenticator;
    private volatile List<String> slowServers = List.of();

    ParallelSessionConnector(List<String> servers, MetadataIdentity identity, Consumer<ZooKeeper> authenticator) {
        this.servers = servers;
        this.identity = identity;
        this.authenticator = authenticator;
    }

    void setSlowServers(List<String> slowServers) {
        this.slowServers = slowServers;
    }

    boolean isSlow(String server) {
        return slowServers.contains(server);
    }

    /**
     * Blocks until a session works, or returns empty once {@code cancellation} completes. Runs {@code onMajorityRefused} at each
     * refused connection once most servers have refused one, as they do during an election.
     */
    Optional<DisposableSession> connectToAny(CompletableFuture<?> cancellation, Runnable onMajorityRefused)
            throws InterruptedException {
        Set<String> refusingServers = ConcurrentHashMap.newKeySet();
        Consumer<String> onRefusal = server -> {
            refusingServers.add(server);
            if (2 * refusingServers.size() > servers.size()) {
                onMajorityRefused.run();
            }
        };
        CompletableFuture<Optional<DisposableSession>> winner = new CompletableFuture<>();
        var _ = winner.applyToEither(
                cancellation.thenApply(_ -> Optional.<DisposableSession>empty()), winner::complete);
        servers.forEach(server -> Thread.startVirtualThread(() -> connectUntilDecided(server, winner, onRefusal)));
        try {
            return winner.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("Cannot create a ZooKeeper client for " + servers, e);
        } finally {
            winner.complete(Optional.empty());
        }
    }

    private void connectUntilDecided(
            String server, CompletableFuture<Optional<DisposableSession>> winner, Consumer<String> onRefusal) {
        try {
            Thread.sleep(isSlow(server) ? SLOW_SERVER_DELAY : Duration.ZERO);
            var backoff = new Backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY, ThreadLocalRandom.current());
            Stopwatch timer = Stopwatch.createStarted();
            while (!winner.isDone() && !offerSession(server, winner, onRefusal)) {
                if (timer.elapsed().compareTo(ELECTION_DURATION) < 0) {
                    backoff.reset();
                }
                Thread.sleep(backoff.nextDelay());
            }
        } catch (IOException | InterruptedException e) {
            winner.completeExceptionally(e);
        }
    }

    /** Returns whether {@code server} created a usable session. */
    private boolean offerSession(
            String server, CompletableFuture<Optional<DisposableSession>> winner, Consumer<String> onRefusal)
            throws IOException, InterruptedException {
        DisposableSession candidate = new DisposableSession(server);
        authenticator.accept(candidate);
        try {
            if (!identity.verifySession(candidate)) {
                candidate.close();
                return false;
            }
        } catch (KeeperException e) {
            if (e.code() == KeeperException.Code.AUTHFAILED
                    || e.code() == KeeperException.Code.NOAUTH
                    || e.code() == KeeperException.Code.SESSIONCLOSEDREQUIRESASLAUTH) {
                LOGGER.error("ZooKeeper at {} refused this node's credentials; check security.secret_file", server);
                Thread.sleep(REFUSAL_RETRY_DELAY);
            } else if (e.code() == KeeperException.Code.CONNECTIONLOSS && !winner.isDone()) {
                onRefusal.accept(server);
            }
            candidate.close();
            return false;
        }
        if (!winner.complete(Optional.of(candidate))) {
            candidate.close();
        }
        return true;
    }
}
