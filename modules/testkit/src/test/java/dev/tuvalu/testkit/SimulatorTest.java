package dev.tuvalu.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SimulatorTest {
    private static final RpcMethod<BytesValue, BytesValue> ECHO =
            new RpcMethod<>("Echo", BytesValue.parser(), BytesValue.parser(), RpcMethod.TrafficClass.CONTROL);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Simulator simulator = new Simulator(7);
    private final SimulatedProcess client = startEchoServer(simulator, "client");
    private final SimulatedProcess server = startEchoServer(simulator, "server");
    private final EventLoop loop = client.getContext().controlLoop();

    private static SimulatedProcess startEchoServer(Simulator simulator, String name) {
        return simulator.startProcess(
                name,
                ConfigFactory.defaultReference(),
                1,
                process -> process.getContext().transport().register(ECHO, CompletableFuture::completedFuture));
    }

    private static CompletableFuture<BytesValue> callServer(SimulatedProcess caller, int sizeBytes) {
        var request = BytesValue.of(ByteString.copyFrom(new byte[sizeBytes]));
        return caller.getContext().transport().call("server", ECHO, request, TIMEOUT);
    }

    private long measureMillis(CompletableFuture<?> future) {
        long startNanos = simulator.getNanos();
        simulator.runUntil(future::isDone, TIMEOUT.multipliedBy(2));
        return (simulator.getNanos() - startNanos) / 1_000_000;
    }

    private static List<Long> recordResponseTimes(long seed) {
        var simulator = new Simulator(seed);
        SimulatedProcess client = startEchoServer(simulator, "client");
        SimulatedProcess server = startEchoServer(simulator, "server");
        FaultInjector.startFaults(simulator, List.of(server), Duration.ofMillis(50), Duration.ofMillis(50));
        var times = new ArrayList<Long>();
        for (int count = 0; count < 100; count++) {
            client.getContext()
                    .controlLoop()
                    .onComplete(callServer(client, 1), _ -> times.add(simulator.getNanos()), _ -> {});
            simulator.runFor(Duration.ofMillis(20));
        }
        return times;
    }

    @Test
    void seedDeterminesRun() {
        assertThat(recordResponseTimes(1)).isEqualTo(recordResponseTimes(1)).isNotEqualTo(recordResponseTimes(2));
    }

    @Test
    void failedTaskReportsSeed() {
        loop.execute(() -> {
            throw new IllegalStateException("version regressed");
        });

        assertThatThrownBy(() -> simulator.runFor(TIMEOUT)).hasMessageContainingAll("seed=7", "version regressed");
    }

    @Test
    void violatedInvariantReportsNameAndSeed() {
        simulator.addInvariant(
                "ClientIsAlive", () -> assertThat(client.isAlive()).isTrue());
        simulator.schedule(Duration.ofSeconds(1), client::crash);

        assertThatThrownBy(() -> simulator.runFor(TIMEOUT))
                .hasMessageContainingAll("seed=7", "timeMillis=1000", "ClientIsAlive");
    }

    @Test
    void pausedProcessRunsTasksInOrderAfterResume() {
        var order = new ArrayList<Integer>();
        loop.execute(() -> order.add(1));
        loop.schedule(Duration.ofSeconds(1), () -> order.add(3));
        loop.schedule(Duration.ofSeconds(1), () -> order.add(4)).cancel();
        client.pause();
        loop.execute(() -> order.add(2));
        simulator.runFor(TIMEOUT);
        assertThat(order).isEmpty();

        client.resume();
        simulator.runFor(Duration.ofMillis(1));

        assertThat(order).containsExactly(1, 2, 3);
    }

    @Test
    void restartDiscardsTimersAndResponses() {
        loop.schedule(Duration.ofSeconds(1), server::crash);
        var response = callServer(client, 1);

        client.restart();
        simulator.runFor(TIMEOUT.multipliedBy(2));

        assertThat(server.isAlive()).isTrue();
        assertThat(response).isNotDone();
    }

    @Test
    void crashResetsAndRefusesCallsUntilRestart() {
        server.pause();
        var timedOutCall = callServer(client, 1);
        simulator.runFor(Duration.ofSeconds(1));
        server.crash();
        var refused = callServer(client, 1);
        simulator.runFor(Duration.ofMillis(2));
        assertThat(List.of(timedOutCall, refused)).allMatch(CompletableFuture::isCompletedExceptionally);

        server.restart();
        var completedCall = callServer(client, 1);
        simulator.runFor(Duration.ofMillis(2));
        assertThat(completedCall).isCompleted();
    }

    @Test
    void oneWayPartitionDeliversRequestAndTimesOut() {
        simulator.getNetwork().setBlocked(server, client, true);
        var response = callServer(client, 1);

        assertThat(measureMillis(response)).isEqualTo(TIMEOUT.toMillis());
        assertThat(response).isCompletedExceptionally();
        assertThat(simulator.getNetwork().getTraffic(server).receivedMessages()).isEqualTo(1);
    }

    @Test
    void linkAddsDelayAndTransmissionTime() {
        simulator.getNetwork().setExtraDelay(server, client, Duration.ofSeconds(40));
        simulator.getNetwork().setBandwidth(client, server, 100_000);

        assertThat(measureMillis(callServer(client, 200_000))).isBetween(42_000L, 42_002L);
    }
}
