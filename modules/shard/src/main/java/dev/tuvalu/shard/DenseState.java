package dev.tuvalu.shard;

import static dev.tuvalu.core.storage.StoredMessages.parseMessage;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.shard.proto.DenseSegment;
import dev.tuvalu.shard.proto.DenseTrainingState;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.codec.SegmentDigest;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The dense network as a shard with one segment. It has no network before version 1, whose step always carries one. */
public final class DenseState implements ShardState {
    private final Function<ByteString, DenseNetwork> decoder;
    private long version;
    private ByteString encodedNetwork = ByteString.EMPTY;
    private @Nullable DenseNetwork network;
    private ByteString trainingState = ByteString.EMPTY;

    DenseState(long version, Function<ByteString, DenseNetwork> decoder) {
        this.version = version;
        this.decoder = decoder;
    }

    public @Nullable DenseNetwork getNetwork() {
        return network;
    }

    public ByteString getEncodedNetwork() {
        return encodedNetwork;
    }

    /** Requires a copy with optimizer state. */
    public DenseModel getModel() {
        return createModel(encodedNetwork, trainingState);
    }

    /** Returns the model of a step's two columns. */
    public static DenseModel createModel(ByteString network, ByteString trainingState) {
        DenseTrainingState parsed = parseMessage("dense training state", DenseTrainingState.parser(), trainingState);
        return DenseModel.newBuilder()
                .setNetwork(network)
                .setOptimizerState(parsed.getOptimizerState())
                .setEventCount(parsed.getEventCount())
                .build();
    }

    public DenseTrainingState getTrainingState() {
        return parseMessage("dense training state", DenseTrainingState.parser(), trainingState);
    }

    @Override
    public int getSegmentCount() {
        return 1;
    }

    @Override
    public long getSegmentVersion(int segment) {
        return version;
    }

    @Override
    public long getMinVersion() {
        return version;
    }

    @Override
    public long getMaxVersion() {
        return version;
    }

    @Override
    public void applyStep(Step step) {
        if (version == step.getVersion() - 1) {
            replaceContents(step.getVersion(), step.getRows(), step.getOptimizer());
        }
    }

    @Override
    public void skipToVersion(long newVersion) {
        version = newVersion;
    }

    @Override
    public ByteString exportSegment(int segment, boolean withOptimizer, int activeRowLimit) {
        return DenseSegment.newBuilder()
                .setVersion(version)
                .setNetwork(encodedNetwork)
                .setTrainingState(withOptimizer ? trainingState : ByteString.EMPTY)
                .build()
                .toByteString();
    }

    @Override
    public void importSegment(ByteString bytes) {
        DenseSegment segment = parseMessage("dense segment", DenseSegment.parser(), bytes);
        replaceContents(segment.getVersion(), segment.getNetwork(), segment.getTrainingState());
    }

    @Override
    public SegmentDigest digestSegment(int segment, int activeRowLimit) {
        return new SegmentDigest(hashBytes(encodedNetwork), hashBytes(trainingState), 0);
    }

    @Override
    public long getRowCount() {
        return 0;
    }

    @Override
    public List<Long> listEventCounts() {
        return List.of(getTrainingState().getEventCount());
    }

    @Override
    public void close() {}

    private void replaceContents(long newVersion, ByteString newNetwork, ByteString newTrainingState) {
        if (!newNetwork.isEmpty()) {
            network = decoder.apply(newNetwork);
            encodedNetwork = newNetwork;
            trainingState = newTrainingState;
        }
        version = newVersion;
    }

    private static long hashBytes(ByteString bytes) {
        return Hashing.murmur3_128().hashBytes(bytes.asReadOnlyByteBuffer()).asLong();
    }
}
