package dev.tuvalu.storage.zookeeper;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.proto.VersionState;
import dev.tuvalu.core.runtime.FatalErrors;
import dev.tuvalu.core.runtime.UnsupportedVersionException;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.storage.common.PrivateFields;
import dev.tuvalu.storage.disk.DiskCounter;
import dev.tuvalu.storage.disk.DurableFiles;
import dev.tuvalu.storage.disk.DurableWrites;
import dev.tuvalu.storage.proto.PeerRuns.Runs;
import dev.tuvalu.storage.zookeeper.VotingGuard.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper server under a {@link VotingGuard}. It abstains by reporting the last transaction ID -1: peers then
 * ignore its votes, a prospective leader does not count it toward its quorum, and an established leader sends it a full
 * snapshot.
 *
 * <p>Reports travel in an {@link ElectionTrailer}, which is sent alone when no vote is due. An abstaining server ignores a peer
 * until that has registered its run, so it neither follows a leader nor is promoted by peers that could forget the run.
 */
final class GuardedQuorumPeer extends QuorumPeer {
    private static final Logger LOGGER = LoggerFactory.getLogger(GuardedQuorumPeer.class);

    /** Lets the others finish their election. A former leader has the newest data, so it would win again. */
    private static final Duration ABSENCE_AFTER_RESIGNATION = Duration.ofMillis(1_500);

    private static final long ABSTAINING_ZXID = -1;
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;

    private final VotingGuard guard;
    private final RunRegistry runs;
    private final String metadataRoot;
    private final Runnable onSynchronized;

    @SuppressWarnings("NullAway.Init") // ZooKeeper sets it before the peer starts.
    private volatile ZKDatabase database;

    private volatile boolean resigning;
    private volatile long minEpoch;
    private volatile int finalizedVersion;
    private volatile long clusterCreationMillis = VotingGuard.UNKNOWN_CLUSTER;

    /** ZooKeeper's getter loads the database if it is cleared, which would corrupt a snapshot that is being received. */
    private volatile long zxidAtStart = ABSTAINING_ZXID;

    /** {@code onSynchronized} runs on the peer's thread each time that it has caught up with a leader, or leads. */
    GuardedQuorumPeer(VotingGuard guard, RunRegistry runs, String metadataRoot, Runnable onSynchronized)
            throws SaslException {
        this.guard = guard;
        this.runs = runs;
        this.metadataRoot = metadataRoot;
        this.onSynchronized = onSynchronized;
    }

    static String getNodeName(long serverId) {
        return "coordinator-" + serverId;
    }

    @Override
    public void setZKDatabase(ZKDatabase database) {
        this.database = database;
        super.setZKDatabase(database);
    }

    @Override
    public void setTxnFactory(FileTxnSnapLog files) {
        try {
            super.setTxnFactory(new DurableSnapshotLog(files));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot open " + files.getSnapDir(), e);
        }
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
        writeEpochFile(() -> super.setCurrentEpoch(epoch));
    }

    @Override
    public void setAcceptedEpoch(long epoch) throws IOException {
        writeEpochFile(() -> super.setAcceptedEpoch(epoch));
    }

    /** ZooKeeper renames the file without syncing its directory. */
    private void writeEpochFile(DurableWrites.Write write) throws IOException {
        DurableWrites.runWrite(() -> {
            write.run();
            DurableFiles.syncPath(getTxnFactory().getSnapDir().toPath());
        });
    }

    @Override
    public long getLastLoggedZxid() {
        return guard.getState().mayVote() ? super.getLastLoggedZxid() : ABSTAINING_ZXID;
    }

    /** ZooKeeper first calls this after loading the database, and before it starts any thread that could change it. */
    @Override
    public synchronized void startLeaderElection() {
        if (zxidAtStart == ABSTAINING_ZXID) {
            zxidAtStart = super.getLastLoggedZxid();
        }
        super.startLeaderElection();
    }

    @Override
    public void setZabState(ZabState state) {
        if (state == ZabState.BROADCAST) {
            guard.markSynchronized();
            onSynchronized.run();
        }
        super.setZabState(state);
    }

    /** Returns the condition of this server's disk, or the empty string while it is part of a quorum. */
    String describeDisk() {
        return switch (guard.getState()) {
            case EMPTY -> "has an empty disk";
            case UNPROVEN -> "has a copied or torn disk";
            case OUTDATED -> "has an old disk";
            case RESTARTED, STOPPED, CONFIRMED, CURRENT -> "has its own disk";
            case PROMOTED -> "votes with an empty, copied or old disk";
            case SYNCHRONIZED -> getZabState() == ZabState.BROADCAST ? "" : "has its own disk";
        };
    }

    /** Has no effect unless this server leads, and every other one follows it and can take part in an election. */
    void resignLeadership() {
        Leader currentLeader = leader;
        ZooKeeperServer server = getActiveServer();
        if (currentLeader != null
                && server != null
                && !resigning
                && getZabState() == ZabState.BROADCAST
                && currentLeader.getForwardingFollowers().size() == getView().size() - 1) {
            LOGGER.warn("Resigning as ZooKeeper's leader, because this coordinator is slow");
            resigning = true;
            server.shutdown();
        }
    }

    /**
     * Makes this server lead only in {@code epoch} or a later one, and ends its leadership of an earlier one. Returns the
     * epoch of its quorum, or 0 while it has none.
     */
    long raiseEpoch(long epoch) throws IOException {
        minEpoch = Math.max(minEpoch, epoch);
        ZooKeeperServer server = getActiveServer();
        if (server == null || getZabState() != ZabState.BROADCAST) {
            return 0;
        }
        long currentEpoch = getCurrentEpoch();
        if (currentEpoch < epoch && server instanceof LeaderZooKeeperServer) {
            server.shutdown();
        }
        return currentEpoch;
    }

    void setFinalizedVersion(int finalizedVersion) {
        this.finalizedVersion = finalizedVersion;
    }

    long getMinEpoch() {
        return minEpoch;
    }

    @Override
    protected Leader makeLeader(FileTxnSnapLog files) throws IOException, X509Exception {
        return new Leader(this, new LeaderZooKeeperServer(files, this, database)) {
            @Override
            public long getEpochToPropose(long serverId, long acceptedEpoch) throws InterruptedException, IOException {
                return super.getEpochToPropose(serverId, Math.max(acceptedEpoch, minEpoch - 1));
            }
        };
    }

    @Override
    protected Election makeLEStrategy() {
        if (resigning) {
            Uninterruptibles.sleepUninterruptibly(ABSENCE_AFTER_RESIGNATION);
            resigning = false;
        }
        return super.makeLEStrategy();
    }

    /** Withdraws this server's current proposal, and proposes again with its real transaction ID. */
    void restartElection() {
        restartLeaderElection(null, getQuorumVerifier());
    }

    /**
     * An election that {@link #restartElection} cancels returns a null vote. ZooKeeper's receiver thread dereferences
     * the current vote, and after an exception there this server would never respond to an election message again.
     */
    @Override
    public synchronized void setCurrentVote(@Nullable Vote vote) {
        if (vote != null) {
            super.setCurrentVote(vote);
        }
    }

    @Override
    public QuorumCnxManager createCnxnManager() {
        try {
            return new ReportingConnectionManager();
        } catch (SaslException e) {
            throw new UncheckedIOException("Cannot configure the authentication of elections", e);
        }
    }

    /** Returns a coordinator's {@link DiskCounter} in this server's own copy of the metadata. */
    long getRecordedCounter(long serverId) {
        DataNode znode = findCounter(serverId);
        return znode == null ? MetadataStore.ABSENT_VERSION : znode.stat.getVersion();
    }

    /**
     * Returns the time of each other coordinator's last increment in this server's copy of the metadata, relative to the
     * latest one. Transaction IDs order the increments. Their wall-clock times give only the distance, because a clock may
     * have stepped back in between, and a peer that has not written since such a step is absent too.
     */
    Map<Integer, Long> getPeerActivityMillis() {
        Map<Integer, Stat> counters = Maps.toMap(listPeerIds(), serverId -> {
            var stat = new Stat();
            Optional.ofNullable(findCounter(serverId)).ifPresent(znode -> znode.copyStat(stat));
            return stat;
        });
        Stat latest = counters.values().stream()
                .max(Comparator.comparingLong(Stat::getMzxid))
                .orElseGet(Stat::new);
        return Maps.transformValues(
                counters,
                stat -> stat.getMzxid() == latest.getMzxid()
                        ? 0
                        : -Math.max(1, Math.abs(latest.getMtime() - stat.getMtime())));
    }

    private List<Integer> listPeerIds() {
        return getView().keySet().stream()
                .filter(serverId -> serverId != getMyId())
                .map(Math::toIntExact)
                .toList();
    }

    private @Nullable DataNode findCounter(long serverId) {
        String path = DiskCounter.getMetadataPath(getNodeName(serverId));
        return database.getNode(ZooKeeperMetadataStore.getZnodePath(metadataRoot, path));
    }

    /** Requires that the peer has started. */
    Report createReport() {
        try {
            return new Report((int) getMyId(), guard.getState(), getCurrentEpoch(), zxidAtStart, identifyCluster());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the current epoch", e);
        }
    }

    /**
     * Returns the creation time of the oldest top-level znode, which is never deleted and does not depend on the configured
     * root. The second value of a counter proves that this creation was committed. The database is empty at times.
     */
    long identifyCluster() {
        if (guard.hasServed() || getRecordedCounter(getMyId()) > 0) {
            // A leader's snapshot replaces the tree at any time. The new one lists no znode until it has all of them.
            DataTree tree = database.getDataTree();
            listTopLevelNames(tree).stream()
                    .map(name -> tree.getNode("/" + name))
                    .filter(znode -> znode != null && znode.stat.getCzxid() > 0)
                    .min(Comparator.comparingLong(znode -> znode.stat.getCzxid()))
                    .ifPresent(znode -> clusterCreationMillis = znode.stat.getCtime());
        }
        return clusterCreationMillis;
    }

    private static List<String> listTopLevelNames(DataTree tree) {
        try {
            return tree.getChildren("/", null, null);
        } catch (KeeperException.NoNodeException _) {
            return List.of();
        }
    }

    private final class ReportingConnectionManager extends QuorumCnxManager {
        ReportingConnectionManager() throws SaslException {
            super(
                    GuardedQuorumPeer.this,
                    getMyId(),
                    getView(),
                    new SaslQuorumAuthServer(true, QuorumAuth.QUORUM_SERVER_SASL_LOGIN_CONTEXT_DFAULT_VALUE, Set.of()),
                    new SaslQuorumAuthLearner(
                            true,
                            QuorumAuth.QUORUM_KERBEROS_SERVICE_PRINCIPAL_DEFAULT_VALUE,
                            QuorumAuth.QUORUM_LEARNER_SASL_LOGIN_CONTEXT_DFAULT_VALUE),
                    HANDSHAKE_TIMEOUT_MILLIS,
                    /* listenOnAllIPs= */ false,
                    quorumCnxnThreadsSize,
                    /* quorumSaslAuthEnabled= */ true);
        }

        @Override
        public void toSend(Long recipientId, ByteBuffer message) {
            Runs known = runs.getRuns(Math.toIntExact(recipientId));
            var trailer = new ElectionTrailer(
                    createReport(),
                    runs.getOwnRunId(),
                    getRecordedCounter(recipientId),
                    known.getLatestId(),
                    known.getPreviousId(),
                    finalizedVersion);
            super.toSend(recipientId, trailer.appendTo(message));
        }

        /** The guard sees each report before the election sees its vote. */
        @Override
        public @Nullable Message pollRecvQueue(long timeout, TimeUnit unit) throws InterruptedException {
            Message message = super.pollRecvQueue(timeout, unit);
            if (message == null) {
                return null;
            }
            ByteBuffer content = PrivateFields.readField(message, "buffer", ByteBuffer.class);
            int finalizedVersion = ElectionTrailer.decodeFinalizedVersion(content);
            if (!guard.hasServed()) {
                checkPeerVersion(finalizedVersion);
            }
            boolean isAccepted = ElectionTrailer.decodeTrailer(content)
                    .map(this::recordTrailer)
                    .orElse(false);
            if (isAccepted) {
                checkPeerVersion(finalizedVersion);
            }
            return isAccepted && content.capacity() > ElectionTrailer.SIZE_BYTES ? message : null;
        }

        /** Keeps an older release out of the quorum. A server with data believes only the peers of its own cluster. */
        private void checkPeerVersion(int finalizedVersion) {
            try {
                ClusterVersions.checkSupport(
                        ClusterVersions.OWN_RELEASE,
                        VersionState.newBuilder().setFinalized(finalizedVersion).build());
            } catch (UnsupportedVersionException e) {
                FatalErrors.haltProcess(e);
            }
        }

        /** Returns whether the election may see the message. Another cluster's leader would replace this server's data. */
        private boolean recordTrailer(ElectionTrailer trailer) {
            Report sender = trailer.sender();
            Report self = createReport();
            if (sender.serverId() == self.serverId()) {
                return true;
            }
            if (runs.registerRun(sender.serverId(), trailer.runId())) {
                sendReport(sender.serverId());
            }
            if (trailer.recipientRunId() != runs.getOwnRunId()) {
                return self.state().isComplete();
            }
            guard.recordRegistration(sender, trailer.recipientPreviousRunId());
            guard.recordReport(self, sender, trailer.recipientCounter());
            VotingGuard.State state = guard.getState();
            if (state != self.state() && !state.mayVote()) {
                listPeerIds().forEach(this::sendReport);
            }
            return self.state().mayVote() || !sender.isForeignTo(self);
        }

        /** ZooKeeper repeats a vote only while it receives none. */
        private void sendReport(int recipientId) {
            toSend((long) recipientId, ByteBuffer.allocate(0));
        }
    }
}
