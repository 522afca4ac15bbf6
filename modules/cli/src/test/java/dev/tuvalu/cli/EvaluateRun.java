package dev.tuvalu.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.stream.Stream;

/** The result of {@code tuvalu evaluate --json} in this process. */
record EvaluateRun(int exitStatus, String output, String errorOutput) {
    static EvaluateRun runEvaluate(Object... arguments) {
        var output = new StringWriter();
        var errorOutput = new StringWriter();
        int exitStatus = TuvaluCommand.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errorOutput, true))
                .execute(Stream.concat(
                                Stream.of("evaluate", "--json"),
                                Arrays.stream(arguments).map(String::valueOf))
                        .toArray(String[]::new));
        return new EvaluateRun(exitStatus, output.toString().strip(), errorOutput.toString());
    }
}
