package dev.tuvalu.monitoring;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.data.NameLists;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Problem;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.StorageFindings;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Adds what a node observes about itself and the storage to its heartbeats, from which it reaches the placement and every
 * {@link HealthEvaluator}. Confined to the control loop.
 */
public final class ProblemDetector {
    /** The interval of the readings, so the windows below are in seconds. */
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** The promised bound of freshness. */
    static final long MAX_DELAY_MILLIS = 5000;

    static final String LAG_DETAIL = "Copies may lack steps that are over %d ms old".formatted(MAX_DELAY_MILLIS);
    static final String AGE_DETAIL =
            "Every ready replica may lack events that are over %d ms old".formatted(MAX_DELAY_MILLIS);

    private static final int REFUSAL_WINDOW = 10;
    private static final int EVICTION_WINDOW = 300;
    private static final int CHECKPOINT_WINDOW = 30;

    /** One or two checkpoints fail in an ordinary failover. */
    private static final int MIN_FAILED_CHECKPOINTS = 3;

    private static final double FULL_TABLE_RATIO = 0.99;

    /** A disk is low below this multiple of {@code storage.min_free_space}. */
    private static final int LOW_DISK_FACTOR = 4;

    /** These are not measured. A missing copy must be in the same report as the return of its storage node. */
    private static final Set<Problem.Cause> IMMEDIATE_CAUSES =
            Set.of(Problem.Cause.RESTORE_INCOMPLETE, Problem.Cause.LEDGERS_UNDER_REPLICATED);

    private final NodeContext context;
    private final Supplier<StatusResponse> status;
    private final Map<String, RecentGrowth> refusalsByReason = new TreeMap<>();
    private final RecentGrowth evictions = new RecentGrowth(EVICTION_WINDOW);
    private final RecentGrowth checkpointFailures = new RecentGrowth(CHECKPOINT_WINDOW);
    private final SuspectedStorageNodes suspectedStorageNodes = new SuspectedStorageNodes();
    private Set<Problem.Cause> previousCauses = Set.of();
    private NodeReport findings = NodeReport.getDefaultInstance();
    private long nextCheckNanos;

    public ProblemDetector(NodeContext context, Supplier<StatusResponse> status) {
        this.context = context;
        this.status = status;
        this.nextCheckNanos = context.getNanos();
    }

    public NodeReport completeReport(NodeReport report) {
        if (context.getNanos() - nextCheckNanos >= 0) {
            nextCheckNanos = context.getNanos() + CHECK_INTERVAL.toNanos();
            findings = checkNode(status.get());
        }
        return report.toBuilder().mergeFrom(findings).build();
    }

    /** Reports a measured cause from its second consecutive check, so that a copy's first proof is not too late. */
    private NodeReport checkNode(StatusResponse node) {
        Map<Problem.Cause, String> details = new EnumMap<>(Problem.Cause.class);
        checkCounters(details);
        checkTables(node, details);
        checkDelays(node, details);
        checkStorage(node.getStorage(), details);
        suspectedStorageNodes.recordCheck(new StorageFindings(node.getStorage()).listSlowNames());
        var report = NodeReport.newBuilder().addAllSuspectedStorageNodes(suspectedStorageNodes.listNames());
        details.forEach((cause, detail) -> {
            if (previousCauses.contains(cause) || IMMEDIATE_CAUSES.contains(cause)) {
                report.addProblemsBuilder().setCause(cause).setDetail(detail);
            }
        });
        previousCauses = details.keySet();
        if (node.getRole().equals(EnumNames.formatName(Role.COORDINATOR))) {
            for (StorageStatus.Node storageNode : node.getStorage().getNodesList()) {
                report.getStorageBuilder()
                        .setRepairEpoch(node.getStorage().getRepairEpoch())
                        .setUnavailableLedgerCount(node.getStorage().getUnavailableLedgerCount())
                        .clearExposedZones()
                        .addAllExposedZones(node.getStorage().getExposedZonesList())
                        .addNodes(storageNode.toBuilder()
                                .clearAddress()
                                .clearFreeBytes()
                                .clearMinFreeBytes());
            }
        }
        return report.build();
    }

    private void checkCounters(Map<Problem.Cause, String> details) {
        var reasons = new TreeSet<String>();
        for (Counter refusals : context.metrics().find("tuvalu.ingest.refusals").counters()) {
            String reason = requireNonNull(refusals.getId().getTag("reason"));
            if (refusalsByReason
                            .computeIfAbsent(reason, _ -> new RecentGrowth(REFUSAL_WINDOW))
                            .addReading(refusals.count())
                    > 0) {
                reasons.add(reason);
            }
        }
        if (!reasons.isEmpty()) {
            details.put(
                    Problem.Cause.EVENTS_REFUSED, "Batches are refused at the limit of: " + String.join(", ", reasons));
        }
        double failureCount = NodeSampler.sumCounters(
                context.metrics().find("tuvalu.checkpoints").tag("result", "failed"));
        if (checkpointFailures.addReading(failureCount) >= MIN_FAILED_CHECKPOINTS) {
            details.put(
                    Problem.Cause.CHECKPOINTS_FAILING,
                    "Checkpoints have failed repeatedly within %d s, which delays log truncation"
                            .formatted(CHECKPOINT_WINDOW));
        }
        if (NodeSampler.readGauge(context.metrics().find("tuvalu.api.token.file.invalid")) > 0) {
            details.put(
                    Problem.Cause.TOKEN_FILE_INVALID,
                    "security.api_token_file is missing, invalid or not private; the node's log has the error");
        }
    }

    private void checkTables(StatusResponse node, Map<Problem.Cause, String> details) {
        Stream.concat(
                        Stream.of(node.getCapacityError()),
                        CopyState.streamCopies(node).map(ShardStatus::getError))
                .filter(error -> !error.isEmpty())
                .findFirst()
                .ifPresent(error -> details.put(Problem.Cause.TABLE_MEMORY_EXHAUSTED, error));
        if (CopyState.streamCopies(node)
                .anyMatch(copy -> copy.getRestoreIncomplete() && !CopyState.LAGGING.matches(copy))) {
            details.put(
                    Problem.Cause.RESTORE_INCOMPLETE,
                    "A restore has begun and has not finished, so the model is partly restored; if its command has ended, run it again");
        }
        long maxShardRows = node.getShardsList().stream()
                .mapToLong(ShardStatus::getRowCount)
                .max()
                .orElse(0);
        boolean isFull = node.getRowCapacity() > 0
                && maxShardRows * context.schema().shardCount() >= FULL_TABLE_RATIO * node.getRowCapacity();
        if ((evictions.addReading((double) node.getEvictedRowCount()) > 0 || isFull) && node.getRowCapacity() > 0) {
            details.put(
                    Problem.Cause.ROWS_EVICTED,
                    String.format(
                            Locale.ROOT,
                            "New rows displace idle ones before their TTL, at the capacity of %,d rows (%s)",
                            node.getRowCapacity(),
                            node.getRowCapacityReason()));
        }
    }

    private static void checkDelays(StatusResponse node, Map<Problem.Cause, String> details) {
        List<ShardStatus> copies = CopyState.streamCopies(node)
                .filter(copy -> CopyState.SERVING.matches(copy) || CopyState.LAGGING.matches(copy))
                .toList();
        if (copies.stream().anyMatch(copy -> copy.getLagMs() > MAX_DELAY_MILLIS)) {
            details.put(Problem.Cause.REPLICA_LAGGING, LAG_DETAIL);
        }
        if (copies.stream().anyMatch(copy -> copy.getAgeMs() > MAX_DELAY_MILLIS)) {
            details.put(Problem.Cause.AGE_HIGH, AGE_DETAIL);
        }
    }

    private static void checkStorage(StorageStatus storage, Map<Problem.Cause, String> details) {
        if (!storage.getDiskSpaceError().isEmpty()) {
            details.put(Problem.Cause.DISK_FULL, storage.getDiskSpaceError());
        }
        if (!storage.getReplicationError().isEmpty()) {
            details.put(Problem.Cause.LEDGERS_UNDER_REPLICATED, storage.getReplicationError());
        } else if (storage.getUnderReplicatedLedgerCount() > 0) {
            details.put(
                    Problem.Cause.LEDGERS_UNDER_REPLICATED,
                    "Ledgers that wait for a third copy, or for one on another machine or in another zone: "
                            + storage.getUnderReplicatedLedgerCount());
        }
        // The coordinators, whose status the verdict evaluates, may reach storage nodes that a writer does not.
        List<String> zones = new StorageFindings(storage).listZonesAtRiskFromSlowNodes();
        if (!zones.isEmpty()) {
            List<String> slowNames = new StorageFindings(storage).listSlowNames();
            details.put(
                    Problem.Cause.ZONE_LOSS_UNSAFE,
                    "The cluster would not survive the loss of the zone %s: requests to %s fail or are late"
                            .formatted(String.join(" or the zone ", zones), NameLists.joinNames(slowNames)));
        }
        List<String> lowDisks = storage.getNodesList().stream()
                .filter(node -> node.hasFreeBytes() && node.getFreeBytes() < LOW_DISK_FACTOR * node.getMinFreeBytes())
                .map(node -> "%s (%d MiB free, read-only below %d MiB)"
                        .formatted(node.getName(), node.getFreeBytes() >> 20, node.getMinFreeBytes() >> 20))
                .toList();
        if (!lowDisks.isEmpty()) {
            details.put(Problem.Cause.DISK_LOW, "Disk space is low on " + NameLists.joinNames(lowDisks));
        }
    }
}
