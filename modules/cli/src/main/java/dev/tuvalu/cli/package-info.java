/** The {@code tuvalu} command: one class per subcommand, each of which runs on the main thread. */
package dev.tuvalu.cli;
