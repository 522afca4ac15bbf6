package dev.tuvalu.cli;

import com.google.common.io.Closer;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.snapshot.ModelLifecycle;
import dev.tuvalu.snapshot.ModelRestorer;
import dev.tuvalu.snapshot.Snapshot;
import dev.tuvalu.snapshot.SnapshotFiles;
import dev.tuvalu.snapshot.SnapshotSources;
import dev.tuvalu.snapshot.store.SnapshotStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Replaces the model of a running cluster with a snapshot.")
final class RestoreCommand extends Subcommand {
    @Parameters(
            paramLabel = "SOURCE",
            description = "The output of \"tuvalu snapshot\": a directory, or s3://BUCKET/PREFIX.")
    private String location = "";

    @Option(
            names = "--allow-eviction",
            description = "Restores more rows than the cluster holds; idle ones are evicted.")
    private boolean allowEviction;

    @Option(
            names = "--deletions-from",
            paramLabel = "SOURCE",
            description = "Also leaves out the rows whose deletion is recorded in this later snapshot; repeatable.")
    private List<String> deletionLocations = new ArrayList<>();

    @Option(
            names = "--allow-unrecorded-deletions",
            description = "Restores a snapshot that is older than the record of deletions; deleted rows can return.")
    private boolean allowUnrecordedDeletions;

    @Option(
            names = "--rewind-sources",
            description =
                    "Returns the offsets of Kafka and other sources to the snapshot's, to train the later records again.")
    private boolean rewindSources;

    @Mixin
    private final StoreOptions stores = new StoreOptions();

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private final TimeoutOption timeout = new TimeoutOption();

    @Override
    public Integer call() throws IOException {
        try (var closer = Closer.create()) {
            restoreSnapshot(
                    closer.register(stores.openStore(location)),
                    deletionLocations.stream()
                            .map(stores::openStore)
                            .map(closer::register)
                            .toList());
        }
        return ExitCode.OK;
    }

    private void restoreSnapshot(SnapshotStore store, List<SnapshotStore> deletionStores) throws IOException {
        Snapshot snapshot = Snapshot.openSnapshot(store);
        List<ModelLifecycle> otherClusters = SnapshotFiles.readLaterLifecycles(snapshot, deletionStores);
        var options = new ModelRestorer.Options(allowEviction, allowUnrecordedDeletions, rewindSources, otherClusters);
        try (var model = new RemoteModel(cluster.resolveEndpoint(), timeout.getTimeout())) {
            printResult(new ModelRestorer(model, snapshot, options, new SecureRandom()).restoreModel());
            printLostFingerprints(model.listSources());
            if (snapshot.hasUnsupportedFingerprints(model.getTopology())) {
                getOutput()
                        .println(
                                "The fingerprints were not restored, because the cluster has version 1. A retry of the snapshot's batches is trained again, unless you run \"tuvalu upgrade --finalize\" and restore again.");
            }
            snapshot.getSources().ifPresent(this::printOverlap);
            snapshot.getSources()
                    .ifPresentOrElse(
                            sources -> printUndoneOffsets(sources.countLaterOffsets(model.listSources())),
                            () -> getOutput()
                                    .println(
                                            "The snapshot has format version 1, whose release recorded no deletions. Repeat those between the snapshot and the upgrade."));
        }
    }

    private void printLostFingerprints(SourceList sources) {
        if (sources.getSourcesList().stream()
                .anyMatch(source -> source.getName().equals(SourceNames.LOST_FINGERPRINTS_MARKER))) {
            getOutput()
                    .printf(
                            "Batches are refused for up to ingest.retry_horizon, because fingerprints were lost or exceed"
                                    + " ingest.max_fingerprints. Once no client retries an earlier batch, run: tuvalu sources --remove '%s'%n",
                            SourceNames.LOST_FINGERPRINTS_MARKER);
        }
    }

    private void printOverlap(SnapshotSources sources) {
        long offsetCount = sources.countLaterOffsets(sources.after());
        if (offsetCount > 0) {
            getOutput()
                    .printf(
                            "The sources advanced by %d offsets while this snapshot was written. A replay trains those records twice in some rows.%n",
                            offsetCount);
        }
    }

    private void printUndoneOffsets(long offsetCount) {
        if (offsetCount > 0 && !rewindSources) {
            getOutput()
                    .printf(
                            "The sources are %d offsets past the snapshot. To train those records again, restore with --rewind-sources.%n",
                            offsetCount);
        }
    }

    private void printResult(ModelRestorer.Result result) {
        PrintWriter output = getOutput();
        output.printf(
                "%d rows and the dense network are restored, and visible on every ready replica.%n",
                result.restoredCount());
        output.printf("%d rows were left out, because they were deleted after the snapshot.%n", result.deletedCount());
        if (result.excessCount() > 0) {
            output.printf("%d idle rows were evicted, because they exceed the row capacity.%n", result.excessCount());
        } else if (result.hasEvictions()) {
            output.println(
                    "The table is full, so the rows of events during the restore have since displaced idle rows.");
        }
    }
}
