package dev.tuvalu.cli;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A subcommand that returns its exit status and prints through picocli's writer, which tests can redirect. */
abstract class Subcommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    final PrintWriter getErrorOutput() {
        return spec.commandLine().getErr();
    }
}
