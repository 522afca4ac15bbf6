package dev.tuvalu.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.Closer;
import com.google.protobuf.TextFormat;
import com.sun.management.OperatingSystemMXBean;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigRenderOptions;
import com.typesafe.config.ConfigValueFactory;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.Progress;
import dev.tuvalu.snapshot.store.SnapshotStore;
import dev.tuvalu.table.TableLayout;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.function.Uncheck;

/**
 * Writes a snapshot in the {@link SnapshotFormat}, while the cluster trains.
 *
 * <ol>
 *   <li>It copies every shard's segments, and from then on its steps, to a {@link ShardSpool}.
 *   <li>It creates a cut, at whose versions those steps end, and reads the sources and the fingerprints at the cut's offsets.
 *   <li>It applies the steps to the segments, and writes the resulting rows. The snapshot so depends on no format of steps or segments.
 * </ol>
 */
public final class SnapshotWriter {
    /** Half of the command's heap. A thread holds up to four copies of a segment. */
    private static final long SEGMENT_HEAP_BYTES = 256 << 20;

    /** The part of the machine's memory for the segments to which steps are being applied. */
    private static final int MEMORY_DIVISOR = 8;

    private static final int MAX_CUT_ATTEMPTS = 10;

    private record SourcedCut(Cut cut, SourceList sources) {}

    private final SnapshotStore.Draft draft;
    private final ClusterModel cluster;
    private final Topology topology;
    private final long replayMemoryBytes;
    private final Map<String, HashCode> checksumsByFile = new ConcurrentSkipListMap<>();
    private final Map<Integer, ShardSpool> spools = new ConcurrentSkipListMap<>();
    private final Map<String, Object> manifest = new LinkedHashMap<>();

    private SnapshotWriter(SnapshotStore.Draft draft, ClusterModel cluster, long replayMemoryBytes) {
        this.draft = draft;
        this.cluster = cluster;
        this.topology = cluster.getTopology();
        this.replayMemoryBytes = replayMemoryBytes;
    }

    /** Writes a snapshot that reflects everything that was acknowledged before the call, and returns its row count. */
    public static long writeSnapshot(SnapshotStore store, ClusterModel cluster) throws IOException {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return writeSnapshot(store, cluster, machineBytes / MEMORY_DIVISOR);
    }

    /** The same with a limit of the off-heap memory. Less memory costs more passes over the steps. */
    public static long writeSnapshot(SnapshotStore store, ClusterModel cluster, long replayMemoryBytes)
            throws IOException {
        String barrier = cluster.createBarrier();
        ModelLifecycle start = cluster.readLifecycle(barrier).removeDeletions();
        start.checkNoIncompleteRestore();
        try (var closer = Closer.create()) {
            var writer = new SnapshotWriter(closer.register(store.beginSnapshot()), cluster, replayMemoryBytes);
            try {
                long rowCount = writer.writeModel(start, barrier);
                writer.commitSnapshot();
                return rowCount;
            } finally {
                writer.spools.values().forEach(closer::register);
            }
        }
    }

    /** Writes only the record of deletions. */
    public static void writeDeletions(SnapshotStore store, ClusterModel cluster) throws IOException {
        ModelLifecycle lifecycle = cluster.readLifecycle();
        try (SnapshotStore.Draft draft = store.beginSnapshot()) {
            var writer = new SnapshotWriter(draft, cluster, 0);
            writer.writeLifecycle(lifecycle.shards());
            writer.commitSnapshot();
        }
    }

    private long writeModel(ModelLifecycle start, String barrier) throws IOException {
        String configText = cluster.readModelConfigText();
        Config config = SnapshotFormat.parseModelConfig(configText);
        var layout = new TableLayout(
                Schema.fromConfig(config).getTableDimension(),
                topology.getFeaturesCount(),
                config.getInt("table.segments"),
                true);
        long maxSegmentBytes = start.streamSparseShards()
                        .mapToLong(ShardLifecycle::getRowCount)
                        .max()
                        .orElse(0)
                * layout.getRowBytes()
                / layout.segmentCount();
        int threadCount = Math.clamp(
                SEGMENT_HEAP_BYTES / (4 * maxSegmentBytes + 1),
                1,
                Math.min(cluster.getMaxThreadCount(), topology.getShardCount()));

        copyShards(barrier, layout, threadCount);
        SourcedCut end = createCut(barrier);
        spools.values().forEach(spool -> spool.setCut(end.cut()));
        var lifecycles = new ShardLifecycle[spools.size()];
        ShardTasks.runForEachShard(
                lifecycles.length,
                threadCount,
                shard -> lifecycles[shard] = getSpool(shard).replayLifecycle(end.cut()));
        new ModelLifecycle(List.of(lifecycles)).checkNoRestoreSince(start);

        long[] rowCounts = writeRows(layout, threadCount);
        for (int shard = 0; shard < rowCounts.length; shard++) {
            lifecycles[shard] =
                    lifecycles[shard].toBuilder().setRowCount(rowCounts[shard]).build();
        }
        writeLifecycle(List.of(lifecycles));
        writeFile(
                SnapshotFormat.DENSE_FILE,
                RowOperation.newBuilder()
                        .setDenseModel(getSpool(topology.getShardCount()).getDenseModel())
                        .build()::writeDelimitedTo);
        writeText(SnapshotFormat.CONFIG_FILE, configText);
        writeText(SnapshotFormat.SOURCES_FILE, TextFormat.printer().printToString(end.sources()));
        Token token = Token.parse(end.cut().getToken(), "token");
        long rowCount = LongStream.of(rowCounts).sum();
        manifest.put("row_count", rowCount);
        manifest.put("incarnation", topology.getIncarnation());
        manifest.put(
                "event_offsets",
                IntStream.range(0, topology.getPartitionLeadersCount())
                        .mapToObj(token::getOffset)
                        .toList());
        return rowCount;
    }

    private void copyShards(String barrier, TableLayout layout, int threadCount) throws IOException {
        int shardCount = topology.getShardCount();
        try (var progress =
                Progress.createLoggedProgress("Copying", (long) shardCount * layout.segmentCount(), " segments", 1)) {
            ShardTasks.runForEachShard(
                    shardCount, threadCount, shard -> startSpool(shard, barrier).copyParts(progress));
        }
        // Each of the dense shard's steps has the whole network, so its copy starts last.
        startSpool(shardCount, barrier).copyDenseModel();
    }

    private ShardSpool startSpool(int shard, String barrier) throws IOException {
        var spool = new ShardSpool(cluster, shard, barrier, draft);
        spools.put(shard, spool);
        return spool;
    }

    private ShardSpool getSpool(int shard) {
        return requireNonNull(spools.get(shard));
    }

    /** A partition's new leader has the sources and fingerprints only from its takeover, which a later barrier covers. */
    private SourcedCut createCut(String firstBarrier) throws IOException {
        String barrier = firstBarrier;
        for (int attempt = 0; attempt < MAX_CUT_ATTEMPTS; attempt++) {
            Cut cut = cluster.createCut(barrier);
            Optional<SourceList> sources = cluster.listSourcesAt(cut.getToken());
            if (sources.isPresent() && writeFingerprints(cut)) {
                return new SourcedCut(cut, sources.get());
            }
            barrier = cluster.createBarrier();
        }
        throw new IOException(
                "The ingest nodes no longer had the sources' offsets or the fingerprints of %d cuts in a row. Let the backlog shrink, and run the command again"
                        .formatted(MAX_CUT_ATTEMPTS));
    }

    /** Returns false if a leader no longer has the fingerprints of {@code cut}. */
    private boolean writeFingerprints(Cut cut) throws IOException {
        if (!SnapshotFingerprints.isSupported(topology)) {
            return true;
        }
        manifest.put(SnapshotFormat.FINGERPRINT_FILE_COUNT_KEY, topology.getPartitionLeadersCount());
        return SnapshotFingerprints.writeFiles(cluster, Token.parse(cut.getToken(), "token"), this::writeFile);
    }

    /** Returns the row count of each sparse shard. */
    private long[] writeRows(TableLayout layout, int threadCount) throws IOException {
        var rowCounts = new long[topology.getShardCount()];
        try (var progress = Progress.createLoggedProgress("Writing", 0, "k rows", 1000)) {
            ShardTasks.runForEachShard(rowCounts.length, threadCount, shard -> {
                try (ShardSpool spool = getSpool(shard)) {
                    writeFile(
                            SnapshotFormat.getShardFile(shard),
                            output -> spool.replayRows(
                                    layout, rowCounts.length, replayMemoryBytes / threadCount, operation -> {
                                        Uncheck.run(() -> operation.writeDelimitedTo(output));
                                        rowCounts[shard] += RowOperations.countWrittenRows(operation);
                                        progress.addCount(RowOperations.countWrittenRows(operation));
                                    }));
                }
            });
        }
        return rowCounts;
    }

    private void writeLifecycle(List<ShardLifecycle> shards) throws IOException {
        writeFile(SnapshotFormat.LIFECYCLE_FILE, output -> {
            for (ShardLifecycle shard : shards) {
                shard.toBuilder().clearGrowthLimit().build().writeDelimitedTo(output);
            }
        });
    }

    private void commitSnapshot() throws IOException {
        manifest.put(
                "format_version",
                SnapshotFingerprints.isSupported(topology)
                        ? SnapshotFormat.VERSION
                        : SnapshotFormat.FIRST_CLUSTER_VERSION_FORMAT);
        manifest.put("cluster_id", topology.getClusterId());
        manifest.put("created_at", Instant.now().truncatedTo(ChronoUnit.SECONDS).toString());
        writeText(
                SnapshotFormat.MANIFEST_FILE,
                ConfigValueFactory.fromMap(manifest)
                        .render(ConfigRenderOptions.concise().setFormatted(true)));
        draft.commitSnapshot(checksumsByFile.entrySet().stream()
                .map(entry -> entry.getValue() + SnapshotFormat.CHECKSUM_SEPARATOR + entry.getKey() + "\n")
                .collect(Collectors.joining())
                .getBytes(UTF_8));
    }

    private void writeText(String name, String text) throws IOException {
        writeFile(name, output -> output.write(text.getBytes(UTF_8)));
    }

    private void writeFile(String name, SnapshotStore.Content content) throws IOException {
        draft.writeFile(name, file -> {
            var hashed = new HashingOutputStream(Hashing.sha256(), file);
            var output = new BufferedOutputStream(hashed, 1 << 16);
            content.writeTo(output);
            output.flush();
            checksumsByFile.put(name, hashed.hash());
        });
    }
}
