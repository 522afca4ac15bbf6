package dev.tuvalu.transport;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The kernel's TCP counters, which cover every process of this machine. */
final class TcpStatistics {
    private TcpStatistics() {}

    /**
     * Returns the retransmitted segments apart from those that the receiver reported as duplicates. A busy machine or peer
     * causes many of those without any loss. Returns 0 where the kernel has no such counters.
     */
    static long countRetransmissions() {
        return readCounter("/proc/net/snmp", "RetransSegs") - readCounter("/proc/net/netstat", "TCPDSACKRecv");
    }

    static long countSentPackets() {
        return readCounter("/proc/net/snmp", "OutSegs");
    }

    /** Reads a file in which each line of names precedes the line of their values. */
    private static long readCounter(String path, String name) {
        try {
            List<String> lines = Files.readAllLines(Path.of(path));
            for (int line = 0; line + 1 < lines.size(); line += 2) {
                int column = Splitter.on(' ').splitToList(lines.get(line)).indexOf(name);
                if (column >= 0) {
                    return Long.parseLong(
                            Splitter.on(' ').splitToList(lines.get(line + 1)).get(column));
                }
            }
            return 0;
        } catch (IOException _) {
            return 0;
        }
    }
}
