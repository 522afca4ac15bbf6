package dev.tuvalu.controller.detector;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.proto.ProbeReport;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.RecentDurations;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * Probes this node's subjects, each with at most one call in flight. The I/O threads that receive a subject's data respond,
 * so its CPU and its network delay a probe, and its queued work does not.
 *
 * <p>Most links of a large cluster have no observer. A link on which data has failed is probed too, until it responds.
 *
 * <p>Waits are counted in this node's own ticks, so its own stall counts as one tick and accuses nobody. Confined to the
 * control loop.
 */
public final class PeerProber {
    /** From this cluster version, heartbeats have the times of probes and appends. */
    public static final int TIMES_CLUSTER_VERSION = 2;

    /** The window of {@code late_ticks}. */
    static final int SHORT_WINDOW_TICKS = 20;

    /** Longer than a retransmission, and than the stalls of a healthy virtual machine. Most of the short window. */
    static final int SUSPICION_TICKS = 11;

    /** Longer than half the failure timeout, after which a node that has failed altogether has no recent heartbeat. */
    static final int BROKEN_LINK_TICKS = Math.ceilDiv(3 * ControllerSettings.PROBES_PER_TIMEOUT, 4);

    private static final int LONG_WINDOW_TICKS = 150;
    private static final int MAX_SKIPPED_TICKS = 20;

    /** Just below TCP's minimum retransmission timeout, which the loss of a lone packet costs. */
    private static final int RETRANSMISSION_TICKS = 9;

    private static final int TICKS_PER_REPEATED_REPORT = 2;

    /** Exceeds a jumbo frame, so that a path that drops only full packets drops it too. */
    private static final BytesValue LARGE_PROBE = BytesValue.of(ByteString.copyFrom(new byte[9216]));

    /** A link with too little bandwidth fails continually, and more frequent large probes would take the rest of it. */
    private static final Duration LARGE_PROBE_INTERVAL = Duration.ofSeconds(5);

    private record Wait(long lastTick, int tickCount) {
        boolean isLoss() {
            return tickCount >= RETRANSMISSION_TICKS;
        }
    }

    private final EventLoop loop;
    private final Cluster cluster;
    private final ControllerSettings settings;
    private final Runnable sendReports;
    private final Map<String, Subject> subjects = new TreeMap<>();
    private final Map<String, Subject> failedLinks = new TreeMap<>();

    /** By peer, the time of the latest response to a large probe within {@link #LARGE_PROBE_INTERVAL}. */
    private final Map<String, Long> largeResponseNanos = new TreeMap<>();

    private List<String> suspectedNames = List.of();
    private long tick;
    private int skippedTicks;
    private long suspicionTick;
    private long busyUntilNanos;

    /** Creates a prober that runs {@code sendReports} when a suspicion begins or ends, or a link times out. */
    public PeerProber(EventLoop loop, Cluster cluster, ControllerSettings settings, Runnable sendReports) {
        this.loop = loop;
        this.cluster = cluster;
        this.settings = settings;
        this.sendReports = sendReports;
        this.busyUntilNanos = loop.getNanos();
    }

    public void start(String ownName) {
        cluster.addListener(() -> {
            List<String> names =
                    ObserverGraph.listSubjects(cluster.getView().getPlacement().getMembersList(), ownName);
            subjects.keySet().retainAll(names);
            names.forEach(name -> subjects.computeIfAbsent(name, Subject::new));
        });
        runTick();
    }

    /** Keeps probing at every tick, because the cluster is receiving events. */
    public void recordBusyCluster() {
        busyUntilNanos = loop.getNanos() + settings.replicaTimeout().toNanos();
    }

    public List<ProbeReport> listReports() {
        return subjects.values().stream().map(Subject::createReport).toList();
    }

    public List<ProbeReport> listLinkReports() {
        return failedLinks.values().stream()
                .filter(Subject::isWaiting)
                .map(Subject::createReport)
                .toList();
    }

    public static boolean isSuspicious(ProbeReport report) {
        return report.getFailed() || Math.max(report.getWaitTicks(), report.getLateTicks()) >= SUSPICION_TICKS;
    }

    private void runTick() {
        updateFailedLinks();
        boolean isIdle = loop.getNanos() - busyUntilNanos > 0
                && failedLinks.isEmpty()
                && subjects.values().stream()
                        .allMatch(subject -> !subject.inFlight && !subject.failed && subject.countLateTicks() <= 1);
        // An idle node skips ticks after each probe. Their number is random, so that it cannot follow a CPU quota's
        // period.
        skippedTicks = isIdle && skippedTicks == 0
                ? loop.getRandom().nextInt(MAX_SKIPPED_TICKS / 2, MAX_SKIPPED_TICKS + 1)
                : 0;
        tick += 1 + skippedTicks;
        if (skippedTicks == 0) {
            subjects.values().forEach(Subject::sendProbe);
            failedLinks.values().forEach(Subject::sendProbe);
        }
        loop.schedule(settings.getProbeInterval().multipliedBy(1 + skippedTicks), this::runTick);
        List<String> previousNames = suspectedNames;
        suspectedNames = subjects.values().stream()
                .filter(subject -> subject.waitTicks > 0 || !subject.endedWaits.isEmpty())
                .map(Subject::createReport)
                .filter(PeerProber::isSuspicious)
                .map(ProbeReport::getSubject)
                .toList();
        if (!suspectedNames.equals(previousNames)) {
            suspicionTick = tick;
        }
        // The controllers' limits may be higher, so a new suspicion is repeated until it has had its effect.
        long ageTicks = tick - suspicionTick;
        if (ageTicks == 0
                || failedLinks.values().stream().anyMatch(Subject::hasJustTimedOut)
                || (ageTicks < SUSPICION_TICKS
                        && ageTicks % TICKS_PER_REPEATED_REPORT == 0
                        && !suspectedNames.stream().allMatch(cluster.getView()::isSlow))) {
            sendReports.run();
        }
    }

    private void updateFailedLinks() {
        failedLinks.values().removeIf(link -> !link.isWaiting());
        largeResponseNanos.values().removeIf(nanos -> loop.getNanos() - nanos > LARGE_PROBE_INTERVAL.toNanos());
        for (String name : cluster.consumeFailedPeers()) {
            (subjects.containsKey(name) ? subjects : failedLinks).computeIfAbsent(name, Subject::new).needsLargeProbe =
                    !largeResponseNanos.containsKey(name);
        }
        failedLinks.keySet().removeIf(name -> {
            Member member = cluster.getView().findMember(name);
            return subjects.containsKey(name)
                    || member == null
                    || (member.getRole() != Role.INGEST && member.getRole() != Role.TRAINER);
        });
    }

    private final class Subject {
        private final String name;
        private final Deque<Wait> endedWaits = new ArrayDeque<>();
        private final RecentDurations roundTrips = new RecentDurations(loop.getNanos());

        private boolean inFlight;
        private boolean failed;
        /** Set from a failure of data until the response to a large probe. */
        private boolean needsLargeProbe;

        private int waitTicks;

        Subject(String name) {
            this.name = name;
        }

        boolean isWaiting() {
            return inFlight || failed;
        }

        /** The controller acts on a link's first or second timeout, which must not wait for a periodic heartbeat. */
        boolean hasJustTimedOut() {
            return waitTicks == BROKEN_LINK_TICKS || waitTicks == 2 * BROKEN_LINK_TICKS;
        }

        void sendProbe() {
            waitTicks += isWaiting() ? 1 : 0;
            endedWaits.removeIf(wait -> tick - wait.lastTick() >= LONG_WINDOW_TICKS);
            if (!inFlight) {
                inFlight = true;
                long sentNanos = loop.getNanos();
                CompletableFuture<?> response = needsLargeProbe
                        ? sendLargeProbe()
                        : cluster.call(name, Cluster.PING, BytesValue.getDefaultInstance(), settings.failureTimeout());
                loop.onComplete(
                        response,
                        _ -> {
                            roundTrips.recordOperation(sentNanos, loop.getNanos(), 0);
                            completeProbe(false);
                        },
                        _ -> completeProbe(true));
            }
        }

        /** A response after the failure timeout fails the probe, but still shows that the path passes large packets. */
        private CompletableFuture<Void> sendLargeProbe() {
            var result = new CompletableFuture<Void>();
            EventLoop.Timer timeout = loop.schedule(
                    settings.failureTimeout(), () -> result.completeExceptionally(new TimeoutException()));
            loop.onComplete(
                    cluster.call(
                            name,
                            Cluster.PING,
                            LARGE_PROBE,
                            settings.failureTimeout().plus(LARGE_PROBE_INTERVAL)),
                    _ -> {
                        timeout.cancel();
                        needsLargeProbe = false;
                        largeResponseNanos.put(name, loop.getNanos());
                        result.complete(null);
                    },
                    result::completeExceptionally);
            return result;
        }

        private void completeProbe(boolean hasFailed) {
            inFlight = false;
            failed = hasFailed;
            if (!hasFailed && waitTicks > 0) {
                endedWaits.add(new Wait(tick, waitTicks));
                waitTicks = 0;
            }
        }

        int countLateTicks() {
            int tickCount = waitTicks < RETRANSMISSION_TICKS ? waitTicks : 0;
            for (Wait wait : endedWaits) {
                tickCount += wait.isLoss()
                        ? 0
                        : Math.clamp(wait.lastTick() - tick + SHORT_WINDOW_TICKS, 0, wait.tickCount());
            }
            return Math.min(tickCount, SHORT_WINDOW_TICKS);
        }

        ProbeReport createReport() {
            var report = ProbeReport.newBuilder()
                    .setSubject(name)
                    .setFailed(failed)
                    .setWaitTicks(waitTicks)
                    .setMaxWaitTicks(waitTicks)
                    .setLateTicks(countLateTicks());
            for (Wait wait : endedWaits) {
                report.setMaxWaitTicks(Math.max(report.getMaxWaitTicks(), wait.tickCount()));
                report.setLossCount(report.getLossCount() + (wait.isLoss() ? 1 : 0));
            }
            if (cluster.getView().getClusterVersion() >= TIMES_CLUSTER_VERSION) {
                report.setRoundTripMicros(roundTrips.computeRootMeanSquareMicros(loop.getNanos()));
            }
            return report.build();
        }
    }
}
