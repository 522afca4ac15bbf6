package dev.tuvalu.transport;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the kernel's TCP counters, which cover every connection of this network namespace. */
final class TcpStatistics {
    private static final Path COUNTERS_FILE = Path.of("/proc/net/snmp");

    private TcpStatistics() {}

    /** Returns 0 in a sandbox that hides the counters, where packet loss then goes unnoticed. */
    static long countRetransmissions() {
        try {
            // A line of names, then a line of values.
            List<List<String>> lines = Files.readAllLines(COUNTERS_FILE).stream()
                    .filter(line -> line.startsWith("Tcp:"))
                    .map(Splitter.on(' ')::splitToList)
                    .toList();
            return Long.parseLong(lines.getLast().get(lines.getFirst().indexOf("RetransSegs")));
        } catch (IOException _) {
            return 0;
        }
    }
}
