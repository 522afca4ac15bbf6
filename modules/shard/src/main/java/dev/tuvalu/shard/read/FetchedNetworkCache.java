package dev.tuvalu.shard.read;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseNetwork;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The latest dense network that a node's public reads have fetched. Later reads neither fetch nor decode it again. Thread-safe. */
final class FetchedNetworkCache {
    private static final int DIGEST_CLUSTER_VERSION = 2;

    record Entry(ByteString encoded, DenseNetwork decoded, ByteString digest) {}

    private final Schema schema;
    private final Cluster cluster;
    private final Supplier<ModelSettings> settings;
    private volatile @Nullable Entry latestEntry;

    FetchedNetworkCache(NodeContext context, Cluster cluster) {
        this.schema = context.schema();
        this.cluster = cluster;
        this.settings = context.liveConfig().followConfig(ModelSettings::fromConfig);
    }

    static ByteString computeDigest(ByteString encoded) {
        return ByteString.copyFrom(
                Hashing.sha256().hashBytes(encoded.asReadOnlyByteBuffer()).asBytes());
    }

    /** Returns the network that a read may name to its peers. */
    @Nullable
    Entry findEntry() {
        return cluster.getView().getClusterVersion() >= DIGEST_CLUSTER_VERSION ? latestEntry : null;
    }

    /** Decodes and retains the network of a complete {@code read}, if a peer has sent it. */
    void addNetwork(RowRead read) {
        if (!read.getSelectedShards().get(schema.getDenseShard()) || read.hasDecodedNetwork()) {
            return;
        }
        Entry entry = latestEntry;
        if (entry == null || !entry.encoded().equals(read.getEncodedNetwork())) {
            // The received bytes alias a response that can have the networks of many reads.
            ByteString encoded = ByteString.copyFrom(read.getEncodedNetwork().asReadOnlyByteBuffer());
            entry = new Entry(encoded, read.getNetwork(settings.get()), computeDigest(encoded));
            latestEntry = entry;
        }
        read.setNetwork(entry.decoded(), entry.encoded());
    }
}
