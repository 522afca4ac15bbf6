package dev.tuvalu.cli;

import dev.tuvalu.api.ErrorMessages;
import java.security.Security;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;

/** The entry point. The exit status is 0 on success, 1 on a failure and 2 on incorrect usage. */
@Command(
        name = "tuvalu",
        description = "Online learning with exactly-once training and incremental serving.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        usageHelpAutoWidth = true,
        versionProvider = TuvaluCommand.VersionProvider.class)
public final class TuvaluCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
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
            BenchCommand.class);

    private TuvaluCommand() {}

    public static void main(String[] arguments) {
        // The JVM reads these at its first lookup, which Log4j makes. It would keep a restarted peer's former address
        // for 30 s.
        Security.setProperty("networkaddress.cache.ttl", "2");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        // Reading the options of every subcommand would take a third of a short command's time.
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        System.exit(createCommandLine(named.isEmpty() ? SUBCOMMANDS : named).execute(arguments));
    }

    /** Returns the command with its error handling; tests redirect its output and error writers. */
    public static CommandLine createCommandLine() {
        return createCommandLine(SUBCOMMANDS);
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        var commandLine = new CommandLine(new TuvaluCommand());
        subcommands.forEach(commandLine::addSubcommand);
        var errorReporter = new ErrorReporter();
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionStrategy(TuvaluCommand::executeCommand)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter);
    }

    /** The JVM replaces the bytes that the locale cannot decode, which would give a group or a replay another identity. */
    private static int executeCommand(ParseResult parsed) {
        for (String argument : parsed.originalArgs()) {
            if (argument.contains("\uFFFD")) {
                throw new ParameterException(
                        parsed.asCommandLineList().getLast(),
                        "The argument %s is not valid in the locale's encoding, %s; run the command with LC_ALL=C.UTF-8"
                                .formatted(ErrorMessages.quoteValue(argument), System.getProperty("native.encoding")));
            }
        }
        return new RunLast().execute(parsed);
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tuvalu " + TuvaluCommand.class.getPackage().getImplementationVersion()};
        }
    }
}
