package dev.tuvalu.cli;

import dev.tuvalu.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option of the commands that manage processes, and therefore apply to local clusters only. */
final class DirectoryOption {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "The local cluster's directory.")
    private Path directory = Path.of("");

    Path getDirectory() {
        return directory;
    }

    LocalCluster openCluster() throws IOException {
        return LocalCluster.openCluster(directory);
    }
}
