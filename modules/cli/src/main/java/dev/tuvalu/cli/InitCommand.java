package dev.tuvalu.cli;

import dev.tuvalu.cli.local.CredentialFiles;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = "Creates the cluster secret and the API token of a deployment on several machines.")
final class InitCommand extends Subcommand {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "D",
            description = "Receives the two private files. Existing ones are kept.")
    private Path directory = Path.of("");

    @Override
    public Integer call() throws IOException {
        var files = new CredentialFiles(directory.toAbsolutePath().normalize());
        files.createFiles();
        getOutput()
                .println(
                        "# Copy these files to every machine, with mode 600, and add their paths to its configuration.");
        files.toConfig().entrySet().stream()
                .map(entry -> entry.getKey() + " = " + entry.getValue().render())
                .sorted()
                .forEach(getOutput()::println);
        return ExitCode.OK;
    }
}
