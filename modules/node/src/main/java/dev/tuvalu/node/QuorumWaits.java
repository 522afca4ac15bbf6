package dev.tuvalu.node;

import com.google.protobuf.Empty;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.Transport;
import dev.tuvalu.storage.CoordinatorServer;
import dev.tuvalu.storage.proto.QuorumWait;
import dev.tuvalu.storage.proto.StopConfirmation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Calls to coordinators that may have no quorum. They are not bound to the cluster's ID, which such a coordinator does not know. */
final class QuorumWaits {
    private static final RpcMethod<Empty, QuorumWait> DESCRIBE_WAIT =
            new RpcMethod<>("DescribeQuorumWait", Empty.parser(), QuorumWait.parser(), RpcMethod.TrafficClass.CONTROL);

    private static final RpcMethod<StopConfirmation, Empty> CONFIRM_STOP = new RpcMethod<>(
            "ConfirmCoordinatorStop", StopConfirmation.parser(), Empty.parser(), RpcMethod.TrafficClass.CONTROL);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    private QuorumWaits() {}

    static void registerHandlers(Transport transport, CoordinatorServer server) {
        transport.register(DESCRIBE_WAIT, _ -> CompletableFuture.completedFuture(server.describeWait()));
        transport.register(CONFIRM_STOP, confirmation -> {
            server.recordConfirmation(confirmation);
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    }

    /** Blocks, and returns the response of each coordinator that has given one, by address. */
    static Map<String, QuorumWait> fetchWaits(Transport transport, List<String> coordinators) {
        Map<String, CompletableFuture<Optional<QuorumWait>>> calls = new LinkedHashMap<>();
        for (String address : coordinators) {
            calls.put(
                    address,
                    transport
                            .call(address, DESCRIBE_WAIT, Empty.getDefaultInstance(), CALL_TIMEOUT)
                            .handle((wait, _) -> Optional.ofNullable(wait)));
        }
        Map<String, QuorumWait> waits = new LinkedHashMap<>();
        calls.forEach((address, call) -> call.join().ifPresent(wait -> waits.put(address, wait)));
        return waits;
    }

    /** The coordinator repeats its claim if the confirmation is lost. */
    static void sendConfirmation(Transport transport, String address, StopConfirmation confirmation) {
        var _ = transport.call(address, CONFIRM_STOP, confirmation, CALL_TIMEOUT);
    }
}
