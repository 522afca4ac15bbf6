package dev.tuvalu.cli;

import com.typesafe.config.ConfigException;
import dev.tuvalu.api.TuvaluException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints an operational error as one line. Any other exception is a defect, and keeps its stack trace. */
final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
    @Override
    public int handleParseException(ParameterException error, String[] arguments) {
        CommandLine command = error.getCommandLine();
        String name = command.getCommandSpec().qualifiedName();
        command.getErr().printf("%s: %s%n", name, error.getMessage());
        UnmatchedArgumentException.printSuggestions(error, command.getErr());
        command.getErr().printf("Run \"%s --help\" for usage.%n", name);
        return ExitCode.USAGE;
    }

    @Override
    public int handleExecutionException(Exception error, CommandLine command, ParseResult parseResult) {
        String description = describeOperationalError(error);
        if (description == null) {
            error.printStackTrace(command.getErr());
        } else {
            command.getErr().printf("%s: %s%n", command.getCommandSpec().qualifiedName(), description);
        }
        return ExitCode.SOFTWARE;
    }

    private static @Nullable String describeOperationalError(@Nullable Throwable error) {
        if (error == null) {
            return null;
        }
        return switch (error) {
            case CompletionException wrapper -> describeOperationalError(wrapper.getCause());
            case ExecutionException wrapper -> describeOperationalError(wrapper.getCause());
            case UncheckedIOException wrapper
            when String.valueOf(wrapper.getCause()).equals(wrapper.getMessage()) ->
                describeOperationalError(wrapper.getCause());
            case NoSuchFileException missing -> "No such file or directory: " + missing.getFile();
            case AccessDeniedException denied -> "Permission denied: " + denied.getFile();
            case FileAlreadyExistsException existing -> "File already exists: " + existing.getFile();
            case IOException _,
                    UncheckedIOException _,
                    TuvaluException _,
                    CancellationException _,
                    ConfigException _,
                    IllegalArgumentException _ -> error.getMessage();
            default -> null;
        };
    }
}
