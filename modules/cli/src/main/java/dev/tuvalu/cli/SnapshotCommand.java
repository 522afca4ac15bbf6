package dev.tuvalu.cli;

import dev.tuvalu.snapshot.SnapshotWriter;
import dev.tuvalu.snapshot.store.SnapshotStore;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "snapshot", description = "Writes the whole model of a running cluster, at one cut of its events.")
final class SnapshotCommand extends Subcommand {
    @Parameters(paramLabel = "DESTINATION", description = "A new or empty directory, or s3://BUCKET/PREFIX.")
    private String location = "";

    @Option(
            names = "--deletions-only",
            description = "Writes only the record of deletions, for \"tuvalu restore --deletions-from\".")
    private boolean deletionsOnly;

    @Mixin
    private final StoreOptions stores = new StoreOptions();

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private final TimeoutOption timeout = new TimeoutOption();

    @Override
    public Integer call() throws IOException {
        try (SnapshotStore store = stores.openStore(location);
                var model = new RemoteModel(cluster.resolveEndpoint(), timeout.getTimeout())) {

            if (deletionsOnly) {
                SnapshotWriter.writeDeletions(store, model);
                getOutput().printf("The record of deletions is in %s.%n", store);
            } else {
                long rowCount = SnapshotWriter.writeSnapshot(store, model);
                getOutput().printf("%d rows and the dense network are in %s.%n", rowCount, store);
            }
        }
        return ExitCode.OK;
    }
}
