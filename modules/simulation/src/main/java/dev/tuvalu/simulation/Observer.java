package dev.tuvalu.simulation;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.VersionVector;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.storage.LedgerStore.LedgerLabel;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.CommittedStep;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.PairCoverage.Mechanism;
import dev.tuvalu.simulation.invariant.Invariant;
import dev.tuvalu.simulation.invariant.ObservedRead;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Records each commit and each response in the history, and passes it to every invariant. */
final class Observer {
    private static final String EVENT_LOG_PREFIX = "/logs/events-";
    private static final String DELTA_LOG_PREFIX = "/logs/deltas-";

    private final History history;
    private final LogWriters logWriters;
    private final List<Invariant> invariants;

    Observer(History history, LogWriters logWriters) {
        this.history = history;
        this.logWriters = logWriters;
        this.invariants = Invariant.createInvariants(history);
    }

    void observeCommit(LedgerLabel label, int entryNumber, ByteString entry) {
        String path = label.path();
        boolean isLedgerHeader = entryNumber == 0;
        if (!isLedgerHeader && path.startsWith(EVENT_LOG_PREFIX)) {
            int partition = Integer.parseInt(path.substring(EVENT_LOG_PREFIX.length()));
            for (CommittedBatch batch : history.addEventEntry(partition, entry)) {
                checkInvariants(invariant -> invariant.checkBatch(batch));
            }
        } else if (!isLedgerHeader && path.startsWith(DELTA_LOG_PREFIX)) {
            int shard = Integer.parseInt(path.substring(DELTA_LOG_PREFIX.length()));
            CommittedStep step = history.addStep(shard, logWriters.findWriterId(label), entry);
            checkInvariants(invariant -> invariant.checkStep(step));
        }
    }

    void observeBatchAttempt(SendEventsRequest request) {
        checkInvariants(invariant -> invariant.checkBatchAttempt(request));
    }

    void observeAcknowledgement(SendEventsRequest request, Token token) {
        checkInvariants(invariant -> invariant.checkAcknowledgement(request, token));
        history.getEvents().recordAcknowledgement(Fingerprint.compute(request), history.getNanos());
    }

    void observeOperationAttempt(Fingerprint fingerprint) {
        checkInvariants(invariant -> invariant.checkOperationAttempt(fingerprint));
    }

    void observeOperationAcknowledgement(Fingerprint fingerprint, Token token, boolean isDeletion) {
        checkInvariants(invariant -> invariant.checkOperationAcknowledgement(fingerprint, token, isDeletion));
        history.getEvents().recordAcknowledgement(fingerprint, history.getNanos());
    }

    void observeSourceOffset(long requestNanos, String name, long offset) {
        checkInvariants(invariant -> invariant.checkSourceOffset(requestNanos, name, offset));
    }

    void observeSourceAcknowledgement(Token token) {
        history.getEvents().recordAcknowledgement(token, history.getNanos());
    }

    void observeSnapshotPart(SnapshotPartRequest request, SnapshotPart part) {
        checkInvariants(invariant -> invariant.checkSnapshotPart(request, part));
    }

    void observeUnloggedOperation(RestoreRowsRequest request) {
        history.getShard(request.getShard())
                .addUnloggedOperation(history.getSchema(), request.getOperation())
                .ifPresent(batch ->
                        checkInvariants(invariant -> invariant.checkUnloggedOperation(request.getShard(), batch)));
    }

    void observeCut(String minToken, Cut cut) {
        checkInvariants(invariant -> invariant.checkCut(Token.parse(minToken, "min_token"), cut));
    }

    void observeSourcesAt(String atToken, SourceList sources) {
        checkInvariants(invariant -> invariant.checkSourcesAt(Token.parse(atToken, "at_token"), sources));
    }

    void observeFingerprints(ReadFingerprintsRequest request, FingerprintPage page) {
        checkInvariants(invariant -> invariant.checkFingerprints(request, page));
    }

    Fingerprint computeFingerprint(DeleteRowsRequest request) {
        return Fingerprint.computeForOperation(
                request.getBatchId(),
                RowOperations.createDeletion(history.getSchema(), request).toByteString());
    }

    void observeBarrier(long requestNanos, Token barrier) {
        checkInvariants(invariant -> invariant.checkBarrier(requestNanos, barrier));
    }

    void observeRows(SimulatedNode node, long requestNanos, RowsRequest request, RowsResponse response) {
        var read = new ObservedRead(
                node.getName(),
                requestNanos,
                convertVersions(response.getVersions()),
                Token.parse(request.getMinToken(), "min_token"),
                response.getTokenReflected(),
                request.getAllowStale(),
                response.getStale(),
                Optional.empty());
        checkInvariants(invariant -> invariant.checkRead(read));
        checkInvariants(invariant -> invariant.checkRows(read, request, response));
    }

    void observeScores(SimulatedNode node, long requestNanos, ScoreRequest request, ScoreResponse response) {
        Map<Integer, Long> versions = convertVersions(response.getVersions());
        versions.put(history.getSchema().getDenseShard(), response.getDenseVersion());
        var read = new ObservedRead(
                node.getName(),
                requestNanos,
                versions,
                Token.parse(request.getMinToken(), "min_token"),
                response.getTokenReflected(),
                request.getAllowStale(),
                response.getStale(),
                Optional.of(Duration.ofMillis(response.getAgeMs())));
        checkInvariants(invariant -> invariant.checkRead(read));
        checkInvariants(invariant -> invariant.checkScores(read, request, response));
        history.getCoverage().recordIf(node.getView().isScorer(node.getName()), Mechanism.SCORER);
    }

    private void checkInvariants(Consumer<Invariant> check) {
        for (Invariant invariant : invariants) {
            try {
                check.accept(invariant);
            } catch (RuntimeException error) {
                throw new AssertionError(
                        "%s is violated: %s".formatted(invariant.getClass().getSimpleName(), error.getMessage()),
                        error);
            }
        }
    }

    private static Map<Integer, Long> convertVersions(VersionVector vector) {
        var versions = new TreeMap<Integer, Long>();
        for (int index = 0; index < vector.getShardsCount(); index++) {
            versions.put(vector.getShards(index), vector.getVersions(index));
        }
        return versions;
    }
}
