package dev.tuvalu.snapshot;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.FingerprintPages;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.snapshot.store.SnapshotStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Copies the fingerprints of a cut into a snapshot, and from there into a cluster, which then recognizes retries of its batches. */
final class SnapshotFingerprints {
    /** Another cluster ignores this much of the time since the snapshot, because its clocks may be ahead. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

    private static final int RECORD_BYTES = FingerprintPages.RECORD_BYTES;

    interface FileWriter {
        void writeFile(String name, SnapshotStore.Content content) throws IOException;
    }

    private final SnapshotFiles files;
    private final int partitionCount;

    /** A snapshot without fingerprints has no partitions. */
    SnapshotFingerprints(SnapshotFiles files) {
        this.files = files;
        this.partitionCount = files.getManifest().hasPath(SnapshotFormat.FINGERPRINT_FILE_COUNT_KEY)
                ? files.getManifest().getInt(SnapshotFormat.FINGERPRINT_FILE_COUNT_KEY)
                : 0;
    }

    static boolean isSupported(Topology topology) {
        return topology.getClusterVersion() >= FingerprintPages.MIN_CLUSTER_VERSION;
    }

    /** Writes one file per partition. Returns false if a leader no longer has the fingerprints of {@code cut}. */
    static boolean writeFiles(ClusterModel cluster, Token cut, FileWriter writer) throws IOException {
        int partitionCount = cluster.getTopology().getPartitionLeadersCount();
        // A leader retains a cut once it has served the first page, so no partition waits for the later pages of
        // others.
        var firstPages = new ArrayList<FingerprintPage>();
        for (int partition = 0; partition < partitionCount; partition++) {
            Optional<FingerprintPage> page = readPage(cluster, cut, partition, 0);
            if (page.isEmpty()) {
                return false;
            }
            firstPages.add(page.get());
        }
        var isComplete = new AtomicBoolean(true);
        ShardTasks.runForEachShard(
                partitionCount,
                cluster.getMaxThreadCount(),
                partition -> writer.writeFile(SnapshotFormat.getFingerprintFile(partition), output -> {
                    if (!writePages(cluster, cut, partition, firstPages.get(partition), output)) {
                        isComplete.set(false);
                    }
                }));
        return isComplete.get();
    }

    List<String> listFiles() {
        return IntStream.range(0, partitionCount)
                .mapToObj(SnapshotFormat::getFingerprintFile)
                .toList();
    }

    void restoreFingerprints(ClusterModel cluster, String batchId) throws IOException {
        if (isSupported(cluster.getTopology())) {
            long[] recordCounts = countRecords(cluster);
            ShardTasks.runForEachShard(
                    partitionCount,
                    cluster.getMaxThreadCount(),
                    partition -> files.streamFile(
                            SnapshotFormat.getFingerprintFile(partition),
                            input -> restorePartition(cluster, batchId, partition, recordCounts, input)));
        }
    }

    boolean isOmittedBy(Topology topology) {
        return partitionCount > 0 && !isSupported(topology);
    }

    /** Returns the number of records in each partition's file. */
    private long[] countRecords(ClusterModel cluster) throws IOException {
        var recordCounts = new long[partitionCount];
        ShardTasks.runForEachShard(
                partitionCount,
                cluster.getMaxThreadCount(),
                partition -> files.streamFile(SnapshotFormat.getFingerprintFile(partition), input -> {
                    for (var page = FingerprintPage.parseDelimitedFrom(input);
                            page != null;
                            page = FingerprintPage.parseDelimitedFrom(input)) {
                        recordCounts[partition] += page.getRecords().size() / RECORD_BYTES;
                    }
                }));
        return recordCounts;
    }

    private void restorePartition(
            ClusterModel cluster, String batchId, int partition, long[] recordCounts, InputStream input)
            throws IOException {
        Topology topology = cluster.getTopology();
        boolean isOrigin = topology.getClusterId().equals(files.getManifest().getString("cluster_id"));
        // A batch's partition is its routing hash modulo the count, which a fingerprint does not reveal.
        int targetCount = topology.getPartitionLeadersCount();
        int stride = IntMath.gcd(partitionCount, targetCount);
        long totalRecordCount = IntStream.range(0, partitionCount)
                .filter(source -> source % stride == partition % stride)
                .mapToLong(source -> recordCounts[source])
                .sum();
        for (var page = FingerprintPage.parseDelimitedFrom(input);
                page != null;
                page = FingerprintPage.parseDelimitedFrom(input)) {
            for (FingerprintPage part : splitPage(isOrigin ? removeRepairState(page) : addClockSkew(page))) {
                for (int target = partition % stride; target < targetCount; target += stride) {
                    var request = RestoreFingerprintsRequest.newBuilder()
                            .setBatchId(batchId)
                            .setPartition(target)
                            .setPage(part)
                            .setTotalRecordCount(totalRecordCount);
                    if (cluster.restoreFingerprints(request.build()).getExpired()) {
                        // Later pages are younger only by the duration of the copy, which follows the cut.
                        return;
                    }
                }
            }
        }
    }

    /** The origin has that state itself, unless its operator has accepted the loss. */
    private static FingerprintPage removeRepairState(FingerprintPage page) {
        return page.toBuilder().clearMissingAgeSeconds().build();
    }

    private static FingerprintPage addClockSkew(FingerprintPage page) {
        return page.toBuilder()
                .setUnixMillis(page.getUnixMillis() + MAX_CLOCK_SKEW.toMillis())
                .build();
    }

    /** Returns no part for a page without an effect. */
    private static List<FingerprintPage> splitPage(FingerprintPage page) {
        ByteString records = shuffleRecords(page.getRecords());
        var parts = new ArrayList<FingerprintPage>();
        for (int start = 0;
                start < records.size() || (parts.isEmpty() && page.hasMissingAgeSeconds());
                start += FingerprintPages.MAX_RESTORED_BYTES) {
            int end = Math.min(records.size(), start + FingerprintPages.MAX_RESTORED_BYTES);
            parts.add(page.toBuilder().setRecords(records.substring(start, end)).build());
        }
        return parts;
    }

    /** A page is in the order of its hash table's slots, which would form one long probe chain in a growing table. */
    private static ByteString shuffleRecords(ByteString records) {
        RandomGenerator random = new SplittableRandom(0);
        var shuffled = new byte[records.size()];
        for (int start = 0; start < shuffled.length; start += RECORD_BYTES) {
            int otherStart = random.nextInt(start / RECORD_BYTES + 1) * RECORD_BYTES;
            System.arraycopy(shuffled, otherStart, shuffled, start, RECORD_BYTES);
            records.substring(start, start + RECORD_BYTES).copyTo(shuffled, otherStart);
        }
        return UnsafeByteOperations.unsafeWrap(shuffled);
    }

    private static boolean writePages(
            ClusterModel cluster, Token cut, int partition, FingerprintPage firstPage, OutputStream output)
            throws IOException {
        Optional<FingerprintPage> page = Optional.of(firstPage);
        while (page.isPresent()) {
            page.get().writeDelimitedTo(output);
            if (page.get().getNextSegment() == 0) {
                return true;
            }
            page = readPage(cluster, cut, partition, page.get().getNextSegment());
        }
        return false;
    }

    private static Optional<FingerprintPage> readPage(
            ClusterModel cluster, Token cut, int partition, int firstSegment) {
        return cluster.readFingerprints(ReadFingerprintsRequest.newBuilder()
                .setPartition(partition)
                .setAtOffset(cut.getOffset(partition))
                .setFirstSegment(firstSegment)
                .build());
    }
}
