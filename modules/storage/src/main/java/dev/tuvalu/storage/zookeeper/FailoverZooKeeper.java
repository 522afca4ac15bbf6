package dev.tuvalu.storage.zookeeper;

import dev.tuvalu.storage.common.PeriodicTask;
import dev.tuvalu.storage.common.StorageSettings;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.zookeeper.BoundExponentialBackoffRetryPolicy;
import org.apache.bookkeeper.zookeeper.ExponentialBackOffWithDeadlinePolicy;
import org.apache.bookkeeper.zookeeper.ZooKeeperClient;
import org.apache.bookkeeper.zookeeper.ZooKeeperWatcherBase;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * A ZooKeeper handle that replaces its session as soon as its server disconnects, stalls or is slow, and
 * retries calls on the new one. ZooKeeper's own client needs two thirds of the session timeout to notice a paused server, and sleeps up to
 * a second before each reconnection.
 *
 * <p>Sessions are disposable because clients own no ephemeral znodes. Reads stay monotonic across a replacement:
 * creating a session is a write, which its server applies after every earlier write. No session is used that fails
 * the {@link MetadataIdentity} check.
 */
public final class FailoverZooKeeper extends ZooKeeperClient {
    private static final Duration RETRY_DEADLINE = Duration.ofSeconds(5);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

    /** Below the delay with which a slow server joins a {@link ParallelSessionConnector}. */
    private static final Duration MOVE_TIMEOUT = Duration.ofMillis(800);

    private final ParallelSessionConnector race;

    private final MetadataIdentity identity;
    private final ZooKeeperWatcherBase watchers;
    private final ProbeTimeout probeTimeout = new ProbeTimeout();
    private final OutageTracker outages = new OutageTracker(System::nanoTime);
    private final PeriodicTask stallDetector;
    /** The current session; null during a replacement. */
    private final AtomicReference<@Nullable DisposableSession> session = new AtomicReference<>();

    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    /** Returns without waiting for a connection. */
    public static FailoverZooKeeper open(StorageSettings settings) throws IOException {
        return new FailoverZooKeeper(settings, new ZooKeeperWatcherBase(DisposableSession.TIMEOUT_MILLIS, false));
    }

    private FailoverZooKeeper(StorageSettings settings, ZooKeeperWatcherBase watchers) throws IOException {
        super(
                settings.getConnectString(),
                DisposableSession.TIMEOUT_MILLIS,
                watchers,
                new BoundExponentialBackoffRetryPolicy(0, 0, Integer.MAX_VALUE),
                // The backoff reaches 100 times its base.
                new ExponentialBackOffWithDeadlinePolicy(1, RETRY_DEADLINE.toMillis(), Integer.MAX_VALUE),
                NullStatsLogger.INSTANCE,
                /* retryExecThreadCount= */ 1,
                /* rate= */ 0,
                /* allowReadOnlyMode= */ false);
        this.identity = new MetadataIdentity(settings.metadataRoot());
        Consumer<ZooKeeper> authenticator = ZooKeeperSecurity.createAuthenticator(settings);
        authenticator.accept(this);
        this.race = new ParallelSessionConnector(settings.zooKeeperServers(), identity, authenticator);

        this.watchers = watchers;
        watchers.addChildWatcher(event -> {
            if (event.getState() == KeeperState.Disconnected) {
                expireSession(session.get());
            }
        });
        stallDetector = PeriodicTask.start("zookeeper-stall-detector", PROBE_INTERVAL, this::replaceStalledSession);
        // The superclass has begun a session of its own, which is not disposable.
        process(DisposableSession.EXPIRY_EVENT);
    }

    /** Returns empty during a replacement, and while calls can still reach the superclass's own first session. */
    public Optional<String> findServer() {
        return Optional.ofNullable(session.get()).map(DisposableSession::getServer);
    }

    /** See {@link OutageTracker}. */
    public boolean hasRecentOutage() {
        return outages.hasRecentOutage();
    }

    public void setSlowServers(List<String> servers) {
        race.setSlowServers(servers);
    }

    /** Called by the superclass, on a thread of its own, after it has closed an expired session. */
    @Override
    protected ZooKeeper createZooKeeper() throws IOException {
        session.set(null);
        DisposableSession winner;
        try {
            winner = race.connectToAny(closed, () -> {})
                    .orElseThrow(() -> new InterruptedIOException("The client is closed"));
        } catch (InterruptedException e) {
            throw new InterruptedIOException("The client is closed");
        }
        watchers.process(new WatchedEvent(EventType.None, KeeperState.SyncConnected, null));
        session.set(winner);
        winner.register(watchers);
        return winner;
    }

    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The superclass closes under its own lock.
    public void close() throws InterruptedException {
        closed.complete(null);
        stallDetector.close();
        super.close();
    }

    /**
     * A late probe alone could mean a slow disk or a pause of this process. The server is the cause only when a
     * session that was requested after the probe is created before the probe's response.
     */
    private void replaceStalledSession() throws InterruptedException, ExecutionException {
        DisposableSession probedSession = session.get();
        if (probedSession == null) {
            return;
        }
        CompletableFuture<Void> probeResponse = new CompletableFuture<>();
        long startNanos = System.nanoTime();
        Thread.startVirtualThread(() -> probeSession(probedSession, probeResponse));
        try {
            probeResponse.get(probeTimeout.getNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            // No session outlasts an election, and calls that have left this one by then can use the first new session.
            replaceSession(probedSession, probeResponse, () -> expireSession(probedSession));
        }
        probeTimeout.recordLatency(System.nanoTime() - startNanos);
        if (race.isSlow(probedSession.getServer()) && probedSession.equals(session.get())) {
            // This server has just responded, so the others' refusals are no election.
            replaceSession(
                    probedSession,
                    new CompletableFuture<>().completeOnTimeout(true, MOVE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS),
                    () -> {});
        }
    }

    /** Expires {@code current} if another session works before {@code cancellation} completes. */
    private void replaceSession(
            DisposableSession current, CompletableFuture<?> cancellation, Runnable onMajorityRefused)
            throws InterruptedException {
        var otherSession = race.connectToAny(cancellation, onMajorityRefused);
        if (otherSession.isPresent()) {
            expireSession(current);
            otherSession.get().close();
        }
    }

    /**
     * The call is blocking because a callback would queue behind every other callback on the session's event thread.
     */
    private void probeSession(DisposableSession probedSession, CompletableFuture<Void> probeResponse) {
        try {
            if (!identity.verifySession(probedSession)) {
                expireSession(probedSession);
            }
            outages.recordResponse();
            probeResponse.complete(null);
        } catch (KeeperException | InterruptedException e) {
            expireSession(probedSession);
            probeResponse.complete(null);
        }
    }

    private void expireSession(@Nullable DisposableSession expected) {
        if (expected != null && session.compareAndSet(expected, null)) {
            expected.expire();
        }
    }
}
