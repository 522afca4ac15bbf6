package dev.tuvalu.microbenchmarks;

import static com.google.common.base.Preconditions.checkState;
import static dev.tuvalu.microbenchmarks.TableFixture.FEATURE;
import static dev.tuvalu.microbenchmarks.TableFixture.STEP_ROW_COUNT;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.DormantChanges;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.node.disk.LocalDisk;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.SparseState;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.shard.replication.FollowRoute;
import dev.tuvalu.shard.replication.ShardFollower;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.eviction.DormantInput;
import dev.tuvalu.table.eviction.DormantLoader;
import dev.tuvalu.table.eviction.RowLimit;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.StepEncoder;
import dev.tuvalu.table.step.SyntheticUpdates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Times an empty replica's catch-up of one large shard over TCP, while the owner commits steps at a shard's peak rate.
 * The arguments are the row count and the value of {@code catch_up.donor_rate}. The two copies take 120 bytes per row. Three
 * further arguments add dormant rows, and make the replica a standby: their count, an empty directory, and the percentage of the files
 * that the standby has already, as hard links.
 * Nothing is logged, because three copies of a 40 GB shard's logs and checkpoints exceed a usual machine's disk.
 */
public final class CatchUpBenchmark {
    private static final int INSERTION_STEP_ROW_COUNT = 50_000;
    private static final Duration STEP_INTERVAL = Duration.ofMillis(25);

    private final long rowCount;
    private final LoopbackNode owner;

    private final StepEncoder encoder;
    private final DormantLoader loader;
    private final ShardTable emptyTable;
    private final SyntheticUpdates updates = new SyntheticUpdates(0.01f);
    private final SplittableRandom random = new SplittableRandom(1);

    private CatchUpBenchmark(Config config, long rowCount, @Nullable Path dataDirectory) throws IOException {
        Schema schema = Schema.fromConfig(config);
        TableSettings settings = TableSettings.fromConfig(config);
        this.rowCount = rowCount;
        owner = LoopbackNode.startNode("owner", config, true, dataDirectory);
        encoder = new StepEncoder(schema, settings);
        loader = new DormantLoader(schema, random);
        emptyTable = ShardTable.createEmpty(settings.createLayout(schema, true), new TableMemory());
    }

    public static void main(String[] arguments) throws IOException {
        Path secretFile = Files.writeString(Files.createTempFile("secret", ""), "the secret of a loopback benchmark");
        secretFile.toFile().deleteOnExit();
        Config config = ConfigFactory.parseMap(Map.of(
                        "cluster.shards",
                        1,
                        "table.segments",
                        4096,
                        "catch_up.donor_rate",
                        arguments[1],
                        "security.secret_file",
                        secretFile.toString()))
                .withFallback(ConfigFactory.load());
        Path directory = arguments.length > 2 ? Path.of(arguments[3]) : null;
        var benchmark = new CatchUpBenchmark(config, Long.parseLong(arguments[0]), directory);
        benchmark.insertRows();
        Path standbyDirectory = null;
        if (directory != null) {
            benchmark.insertDormantRows(Long.parseLong(arguments[2]));
            standbyDirectory = linkFiles(directory, Integer.parseInt(arguments[4]));
        }
        long startNanos = System.nanoTime();
        LoopbackNode replica = LoopbackNode.startNode("replica", config, directory != null, standbyDirectory);
        benchmark.measureCatchUp(replica, startNanos);
        benchmark.compareDigests(replica);
    }

    private static Path linkFiles(Path directory, int percentage) throws IOException {
        Path standbyDirectory = directory.resolve("standby");
        Path target = Files.createDirectories(standbyDirectory.resolve(LocalDisk.DIRECTORY_NAME));
        List<Path> files = MoreFiles.listFiles(directory.resolve(LocalDisk.DIRECTORY_NAME));
        for (Path file : files.subList(0, files.size() * percentage / 100)) {
            // The empty file is the directory's lock.
            if (Files.size(file) > 0) {
                Files.createLink(target.resolve(file.getFileName()), file);
            }
        }
        return standbyDirectory;
    }

    private void insertDormantRows(long dormantCount) {
        DormantTier tier = requireNonNull(owner.copy().getDormantTier());
        int segmentCount = getTable(owner).getLayout().segmentCount();
        long previousBytes = owner.memory().getUsedBytes();
        for (int segment = 0; segment < segmentCount; segment++) {
            var changes = DormantChanges.newBuilder()
                    .setSalt(random.nextLong())
                    .setAddedRows(SegmentRows.createRows(
                            tier.getShape(), FEATURE + 1, segment, segmentCount, (int) (dormantCount / segmentCount)));
            owner.runOnLoop(() -> commitStep(Step.newBuilder().setDormant(changes)))
                    .join();
            while (tier.isBacklogged()) {
                LockSupport.parkNanos(STEP_INTERVAL.toNanos());
            }
        }
        IntStream.range(0, segmentCount)
                .forEach(segment -> tier.getSegment(segment).computeDigest().join());
        System.out.printf(
                "the files have %.1f GB, and a dormant row takes %.2f B of memory%n",
                (double) tier.getDisk().getUsedBytes() / 1e9,
                (double) (owner.memory().getUsedBytes() - previousBytes) / (double) tier.getRowCount());
    }

    /** Encodes each step against an empty table, so that it can overlap with the owner's applying the previous one. */
    private void insertRows() {
        long startNanos = System.nanoTime();
        CompletableFuture<Void> applied = owner.runOnLoop(owner.copy()::beginEmpty);
        for (long firstId = 0; firstId < rowCount; firstId += INSERTION_STEP_ROW_COUNT) {
            LongStream ids = LongStream.range(firstId, Math.min(rowCount, firstId + INSERTION_STEP_ROW_COUNT));
            EncodedStep step = encodeStep(emptyTable, ids);
            emptyTable.applyStep(emptyTable.getMinVersion() + 1, 0, ByteString.EMPTY, ByteString.EMPTY);
            applied.join();
            applied = owner.runOnLoop(() -> commitStep(step));
        }
        applied.join();
        System.out.printf("inserted %d rows in %.0f s%n", rowCount, (System.nanoTime() - startNanos) / 1e9);
    }

    private void measureCatchUp(LoopbackNode replica, long startNanos) {
        String ownerName = owner.member().getName();
        replica.cluster()
                .updateView(new ClusterView(
                        Placement.newBuilder().addMembers(owner.member()).build()));
        var follower = new ShardFollower(replica.context(), replica.cluster(), replica.copy());
        var route = FollowRoute.createDirectRoute(ownerName);
        replica.runOnLoop(() -> follower.updateRoute(route)).join();
        long stepCount = 0;
        long maxStepNanos = 0;
        while (!isCurrent(replica)) {
            long dueNanos = startNanos + stepCount++ * STEP_INTERVAL.toNanos();
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            owner.runOnLoop(this::commitUpdates).join();
            maxStepNanos = Math.max(maxStepNanos, System.nanoTime() - dueNanos);
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                "caught up in %.1f s: %.1fM rows/s under %.0f updates/s; the owner's slowest step took %d ms%n",
                seconds,
                getTable(owner).getRowCount() / seconds / 1e6,
                stepCount * STEP_ROW_COUNT / seconds,
                maxStepNanos / 1_000_000);
    }

    private void compareDigests(LoopbackNode replica) {
        while (getPublishedVersion(replica) < getPublishedVersion(owner)) {
            LockSupport.parkNanos(STEP_INTERVAL.toNanos());
        }
        ShardTable ownerTable = getTable(owner);
        ShardTable replicaTable = getTable(replica);
        IntStream.range(0, ownerTable.getLayout().segmentCount())
                .parallel()
                .forEach(segment -> checkState(
                        computeDigest(ownerTable, segment) == computeDigest(replicaTable, segment),
                        "The copies differ in segment %s",
                        segment));
        System.out.printf("the digests of %d rows are equal%n", replicaTable.getRowCount());
    }

    /** The replica may still be applying the latest step. */
    private boolean isCurrent(LoopbackNode replica) {
        return getPublishedVersion(replica) >= getPublishedVersion(owner) - 1;
    }

    private void commitUpdates() {
        LongStream ids = random.longs(0, rowCount).distinct().limit(STEP_ROW_COUNT);
        commitStep(encodeStep(getTable(owner), ids));
    }

    private EncodedStep encodeStep(ShardTable table, LongStream ids) {
        updates.getKeys().clear();
        ids.forEach(id -> updates.getKeys().add(FEATURE, id));
        var limit = new RowLimit(table.getRowCount(), Long.MAX_VALUE, Long.MAX_VALUE);
        DormantInput input =
                loader.loadForTraining(table, updates.getKeys(), 0, limit).join();
        return encoder.encodeStep(table, updates, input, 0, random);
    }

    private void commitStep(EncodedStep encoded) {
        commitStep(Step.newBuilder().setRows(encoded.rows()).setOptimizer(encoded.optimizer()));
    }

    private void commitStep(Step.Builder step) {
        owner.copy()
                .addStep(step.setFormatVersion(ShardFormat.VERSION)
                        .setVersion(owner.copy().getVersion() + 1)
                        .addWatermarks(0)
                        .build());
    }

    private static long computeDigest(ShardTable table, int segment) {
        return table.digestSegment(segment).rowDigest()
                + requireNonNull(table.getDormantTier())
                        .getSegment(segment)
                        .computeDigest()
                        .join()
                        .rowDigest();
    }

    private static long getPublishedVersion(LoopbackNode node) {
        var readView = node.copy().getReadView();
        return readView == null ? Long.MIN_VALUE : readView.version();
    }

    private static ShardTable getTable(LoopbackNode node) {
        return ((SparseState) node.copy().getState()).getTable();
    }
}
