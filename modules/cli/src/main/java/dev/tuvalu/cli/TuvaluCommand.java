package dev.tuvalu.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The entry point. The exit status is 0 on success, 1 on a failure and 2 on incorrect usage. */
@Command(
        name = "tuvalu",
        description = "Online learning with exactly-once training and incremental serving.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        usageHelpAutoWidth = true,
        versionProvider = TuvaluCommand.VersionProvider.class,
        subcommands = {
            DemoCommand.class,
            UpCommand.class,
            DownCommand.class,
            StatusCommand.class,
            StartCommand.class,
            StopCommand.class,
            NodeCommand.class,
            DrainCommand.class,
            RemoveCommand.class,
            CheckStopCommand.class,
            UpgradeCommand.class,
            RecoverCommand.class,
            InitCommand.class,
            ReplayCommand.class,
            ConsumeCommand.class,
            SourcesCommand.class,
            EvaluateCommand.class,
            VerifyCommand.class,
            ExportCommand.class,
            ImportCommand.class,
            SnapshotCommand.class,
            RestoreCommand.class,
            BenchCommand.class,
        })
public final class TuvaluCommand {
    private TuvaluCommand() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    /** Returns the command with its error handling; tests redirect its output and error writers. */
    public static CommandLine createCommandLine() {
        var errorReporter = new ErrorReporter();
        return new CommandLine(new TuvaluCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter);
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tuvalu " + TuvaluCommand.class.getPackage().getImplementationVersion()};
        }
    }
}
