package dev.tuvalu.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.transport.NoResponseException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CopyHoldersTest {
    private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

    @Test
    void readsTheCopiesOfMissingNodes() throws Exception {
        assertThat(createTrainers(1).readCopies(Member::getName)).containsExactly("trainer-0", "trainer-1");
    }

    @Test
    void pausedNodePreventsALoss() throws Exception {
        try (var listener = new ServerSocket(0, 1, HOST)) {
            CopyHolders trainers = createTrainers(listener.getLocalPort());

            assertThat(trainers.readCopies(CopyHoldersTest::failRead)).isEmpty();

            assertThatThrownBy(trainers::requireResponsesOfRunningNodes).hasMessageContaining("respond: trainer-1.");
        }
    }

    @Test
    void stoppedNodeIsNamedAndNotCalledAgain() throws Exception {
        try (var closedPort = new Socket()) {
            closedPort.bind(new InetSocketAddress(HOST, 0));
            CopyHolders trainers = createTrainers(closedPort.getLocalPort());

            assertThat(trainers.readCopies(CopyHoldersTest::failRead)).isEmpty();

            assertThat(trainers.listUnresponsiveNames()).containsExactly("trainer-1");
            assertThat(trainers.readCopies(Member::getName)).containsExactly("trainer-0");
            assertThatNoException().isThrownBy(trainers::requireResponsesOfRunningNodes);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unreachableNodePreventsALossUnlessTheControllerMissesItToo(boolean isLiveMember) throws Exception {
        try (var closer = Closer.create()) {
            ServerSocket listener = closer.register(new ServerSocket(0, 1, HOST));
            // The kernel drops further connection requests once the accept queue is full, as a firewall does.
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 100; index++) {
                            closer.register(new Socket()).connect(listener.getLocalSocketAddress(), 1000);
                        }
                    })
                    .isInstanceOf(SocketTimeoutException.class);
            CopyHolders trainers = createTrainers(listener.getLocalPort(), isLiveMember);
            assertThat(trainers.readCopies(CopyHoldersTest::failRead)).isEmpty();

            if (isLiveMember) {
                assertThatThrownBy(trainers::requireResponsesOfRunningNodes)
                        .hasMessageContaining("reach them: trainer-1.");
            } else {
                assertThatNoException().isThrownBy(trainers::requireResponsesOfRunningNodes);
            }
        }
    }

    private static String failRead(Member node) {
        throw node.getName().equals("trainer-0")
                ? new TuvaluException(ErrorCode.UNAVAILABLE, "No complete copy")
                : new NoResponseException("No response");
    }

    private static CopyHolders createTrainers(int missingTrainerPort) {
        return createTrainers(missingTrainerPort, /* isLiveMember= */ false);
    }

    private static CopyHolders createTrainers(int secondTrainerPort, boolean isLiveMember) {
        var placement = Placement.newBuilder();
        placement.addMembersBuilder().setName("ingest-0").setRole(Role.INGEST);
        placement.addMembersBuilder().setName("trainer-0").setRole(Role.TRAINER);
        Member.Builder second = isLiveMember
                ? placement.addMembersBuilder()
                : placement.getRecordBuilder().addMissingMembersBuilder();
        second.setName("trainer-1").setRole(Role.TRAINER).setAddress(HOST.getHostAddress() + ":" + secondTrainerPort);
        return new CopyHolders(placement.build(), Role.TRAINER);
    }
}
