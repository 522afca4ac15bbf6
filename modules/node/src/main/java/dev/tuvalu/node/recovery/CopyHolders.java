package dev.tuvalu.node.recovery;

import com.google.common.net.HostAndPort;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.transport.NoResponseException;
import java.io.IOException;
import java.net.ConnectException;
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

    private enum PortState {
        LISTENING,
        CLOSED,
        UNREACHABLE
    }

    private final List<Member> liveMembers;
    private final List<Member> nodes;
    private final Set<Member> unresponsiveNodes = new LinkedHashSet<>();

    CopyHolders(Placement placement, Role role) {
        liveMembers = placement.getMembersList();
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

    /**
     * Fails if a node has not responded although it may be running: its port accepts connections, as that of a paused process
     * does, or only this command cannot reach it.
     */
    void requireResponsesOfRunningNodes() {
        var listeningNames = new ArrayList<String>();
        var unreachableNames = new ArrayList<String>();
        for (Member node : unresponsiveNodes) {
            PortState state = probePort(node);
            if (state == PortState.LISTENING) {
                listeningNames.add(node.getName());
            } else if (state == PortState.UNREACHABLE && liveMembers.contains(node)) {
                unreachableNames.add(node.getName());
            }
        }
        if (!listeningNames.isEmpty()) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "These nodes are running but did not respond: %s. Run the command again once they respond, or stop or remove them to continue without their copies"
                            .formatted(String.join(", ", listeningNames)));
        }
        if (!unreachableNames.isEmpty()) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    ("The controller lists these nodes as running, but this command cannot reach them: %s. Run it on a machine that does."
                                    + " If their machines are lost, start the other nodes or the replacements, and run it again once \"tuvalu status\" no longer lists them as running")
                            .formatted(String.join(", ", unreachableNames)));
        }
    }

    private static PortState probePort(Member node) {
        HostAndPort address = HostAndPort.fromString(node.getAddress());
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), CONNECT_TIMEOUT_MILLIS);
            return PortState.LISTENING;
        } catch (ConnectException _) {
            // The machine has refused the connection, so no process has the port.
            return PortState.CLOSED;
        } catch (IOException _) {
            return PortState.UNREACHABLE;
        }
    }
}
