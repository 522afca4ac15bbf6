package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.SnapshotSteps;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.snapshot.store.SnapshotStore;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Copies one shard's steps to a local file on a thread of its own, from a version until that of the cut. */
final class StepSpool implements Closeable {
    /** The responses of all shards together. */
    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    private final ClusterModel cluster;
    private final SnapshotStepsRequest.Builder request;
    private final long startVersion;
    private final SnapshotStore.Spool spool;
    private final FutureTask<Long> copiedBytes = new FutureTask<>(this::copySteps);
    private final CountDownLatch endIsKnown = new CountDownLatch(1);
    private volatile long endVersion = Long.MAX_VALUE;

    private StepSpool(ClusterModel cluster, int shard, long startVersion, SnapshotStore.Spool spool) {
        this.cluster = cluster;
        this.startVersion = startVersion;
        this.spool = spool;
        this.request = SnapshotStepsRequest.newBuilder()
                .setShard(shard)
                .setAfterVersion(startVersion)
                .setMaxBytes(Math.min(
                        Limits.MAX_OPERATION_BYTES,
                        MAX_RESPONSE_BYTES / cluster.getTopology().getShardCount()));
    }

    /** Starts with the step after {@code startVersion}. The result owns {@code spool}. */
    static StepSpool startCopy(ClusterModel cluster, int shard, long startVersion, SnapshotStore.Spool spool) {
        var steps = new StepSpool(cluster, shard, startVersion, spool);
        Thread.ofVirtual().name("steps-" + shard).start(steps.copiedBytes);
        return steps;
    }

    /** Throws the failure of the copy, if it has failed. */
    void checkNotFailed() throws IOException {
        if (copiedBytes.isDone()) {
            waitUntilCopied();
        }
    }

    /** The file may already have later steps, which are never read. */
    void setEndVersion(long version) {
        endVersion = version;
        endIsKnown.countDown();
    }

    /** Returns the size of the file. */
    long waitUntilCopied() throws IOException {
        return ShardTasks.getResult(copiedBytes);
    }

    /** Passes on the steps after {@code afterVersion}, up to the end version. */
    void readSteps(long afterVersion, Consumer<Step> consumer) throws IOException {
        waitUntilCopied();
        try (var input = new DataInputStream(new BufferedInputStream(spool.openContent(), 1 << 16))) {
            for (long version = startVersion + 1; version <= endVersion; version++) {
                int sizeBytes = input.readInt();
                if (version <= afterVersion) {
                    input.skipNBytes(sizeBytes);
                } else {
                    var bytes = new byte[sizeBytes];
                    input.readFully(bytes);
                    Step step = ShardFormat.parseStep(UnsafeByteOperations.unsafeWrap(bytes));
                    checkState(
                            step.getVersion() == version,
                            "A step of shard %s has version %s; expected %s",
                            request.getShard(),
                            step.getVersion(),
                            version);
                    consumer.accept(step);
                }
            }
        }
    }

    /** Does not wait for a pending call, whose response then fails to be written. */
    @Override
    public void close() throws IOException {
        setEndVersion(0);
        spool.close();
    }

    private long copySteps() throws IOException {
        var counter = new AtomicLong();
        spool.writeContent(file -> {
            var output = new DataOutputStream(new BufferedOutputStream(file, 1 << 16));
            for (boolean hasMore = false; waitForNextRead(hasMore); ) {
                SnapshotSteps response = cluster.readSteps(request.build());
                for (ByteString step : response.getStepsList()) {
                    output.writeInt(step.size());
                    step.writeTo(output);
                    counter.addAndGet(step.size());
                }
                request.setAfterVersion(request.getAfterVersion() + response.getStepsCount());
                hasMore = response.getHasMore();
            }
            output.flush();
        });
        return counter.get();
    }

    /** Returns false at the end version. */
    private boolean waitForNextRead(boolean hasMore) {
        if (!hasMore) {
            var _ = Uninterruptibles.awaitUninterruptibly(endIsKnown, cluster.getStepPollInterval());
        }
        return request.getAfterVersion() < endVersion;
    }
}
