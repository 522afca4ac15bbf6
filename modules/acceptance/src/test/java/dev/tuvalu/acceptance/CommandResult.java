package dev.tuvalu.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The outcome of a finished process. */
public record CommandResult(int exitStatus, String output, String errorOutput) {
    static final Path LAUNCHER = Path.of(System.getProperty("tuvalu.home"), "bin", "tuvalu");

    /** Prepares the distribution's {@code bin/tuvalu} with the string forms of {@code arguments}. */
    public static ProcessBuilder prepareTuvalu(Object... arguments) {
        List<String> command = new ArrayList<>();
        command.add(LAUNCHER.toString());
        Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
        return new ProcessBuilder(command);
    }

    public static CommandResult runTuvalu(Object... arguments) throws IOException {
        return runProcess(prepareTuvalu(arguments));
    }

    /** Reads both streams to their end, so it does not return while a child of the process holds one of them. */
    public static CommandResult runProcess(ProcessBuilder builder) throws IOException {
        Process process = builder.start();
        CompletableFuture<String> errorOutput = CompletableFuture.supplyAsync(
                () -> process.errorReader(UTF_8).lines().collect(Collectors.joining("\n")), Thread::startVirtualThread);
        String output = process.inputReader(UTF_8).readAllAsString();
        return new CommandResult(process.onExit().join().exitValue(), output, errorOutput.join());
    }

    public void assertSuccess() {
        assertThat(exitStatus).as("%s", this).isZero();
    }

    /** Asserts a failure that is reported on one line, without a stack trace. */
    public void assertFailure(String... expectedTexts) {
        assertThat(exitStatus).as("%s", this).isEqualTo(1);
        // The JVM prints this warning for every node that loads the Vector API.
        assertThat(errorOutput.replaceFirst("^WARNING: Using incubator modules.*\n", ""))
                .hasLineCount(1)
                .contains(expectedTexts);
    }
}
