package dev.tuvalu.transport;

import com.google.common.base.Splitter;
import dev.tuvalu.core.runtime.Transport.PacketCounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;

/** Reads the kernel's TCP counters, which cover every connection of this network namespace. */
final class TcpStatistics {
    private static final Path COUNTERS_FILE = Path.of("/proc/net/snmp");

    private TcpStatistics() {}

    /** Returns zeros in a sandbox that hides the counters, where packet loss then goes unnoticed. */
    static PacketCounts readPacketCounts() {
        try {
            // A line of names, then a line of values.
            List<List<String>> lines = Files.readAllLines(COUNTERS_FILE).stream()
                    .filter(line -> line.startsWith("Tcp:"))
                    .map(Splitter.on(' ')::splitToList)
                    .toList();
            ToLongFunction<String> getCounter =
                    name -> Long.parseLong(lines.getLast().get(lines.getFirst().indexOf(name)));
            return new PacketCounts(getCounter.applyAsLong("OutSegs"), getCounter.applyAsLong("RetransSegs"));
        } catch (IOException _) {
            return new PacketCounts(0, 0);
        }
    }
}
