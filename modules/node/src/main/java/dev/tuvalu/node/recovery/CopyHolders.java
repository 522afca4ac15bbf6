package dev.tuvalu.node.recovery;

import com.google.common.net.HostAndPort;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.transport.NoResponseException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The nodes of one role whose memory may replace stored data. A node that the controller misses can still be running. */
final class CopyHolders {
    private static final int CONNECT_TIMEOUT_MILLIS = 5000;

    interface CopyReader<T> {
        T readCopy(Member node) throws Exception;
    }

    private final List<Member> nodes;
    private final Set<Member> unresponsiveNodes = new LinkedHashSet<>();

    CopyHolders(Placement placement, Role role) {
        nodes = Stream.concat(
                        placement.getMembersList().stream(), placement.getRecord().getMissingMembersList().stream())
                .filter(member -> member.getRole() == role)
                .toList();
    }

    /** Returns the complete copies. A node that has not responded is not called again, because each call could time out. */
    <T> List<T> readCopies(CopyReader<T> reader) throws Exception {
        List<T> copies = new ArrayList<>();
        for (Member node : nodes) {
            try {
                if (!unresponsiveNodes.contains(node)) {
                    copies.add(reader.readCopy(node));
                }
            } catch (NoResponseException _) {
                unresponsiveNodes.add(node);
            } catch (TuvaluException _) {
                // The node has no complete copy.
            }
        }
        return copies;
    }

    List<String> listUnresponsiveNames() {
        return unresponsiveNodes.stream().map(Member::getName).toList();
    }

    /** Fails if a node has not responded although its port accepts connections, as that of a paused process does. */
    void requireResponsesOfRunningNodes() {
        List<String> names = unresponsiveNodes.stream()
                .filter(CopyHolders::isListening)
                .map(Member::getName)
                .toList();
        if (!names.isEmpty()) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "These nodes are running but did not respond: %s. Run the command again once they respond, or stop or remove them to continue without their copies"
                            .formatted(String.join(", ", names)));
        }
    }

    private static boolean isListening(Member node) {
        HostAndPort address = HostAndPort.fromString(node.getAddress());
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
