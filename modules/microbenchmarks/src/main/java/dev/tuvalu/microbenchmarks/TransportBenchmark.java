package dev.tuvalu.microbenchmarks;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.sun.management.OperatingSystemMXBean;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.transport.NettyTransport;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Fetches messages over loopback at a fixed rate, with both ends in this process, and prints the CPU time and the
 * latency from each scheduled send. One call costs what a relay pays to receive a message and send it on once.
 *
 * <p>Arguments: the bytes per message, the calls per second, and the number of recent messages to keep on the heap.
 */
final class TransportBenchmark {
    private static final RpcMethod<BytesValue, BytesValue> FETCH =
            new RpcMethod<>("Fetch", BytesValue.parser(), BytesValue.parser(), TrafficClass.STREAM);
    private static final int WARMUP_SECONDS = 15;
    private static final int MEASURED_SECONDS = 15;

    private TransportBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        int messageBytes = Integer.parseInt(arguments[0]);
        int callsPerSecond = Integer.parseInt(arguments[1]);
        var window = new BytesValue[Integer.parseInt(arguments[2])];
        Path secretFile = Files.createTempDirectory("tuvalu-").resolve("secret");
        SecretFiles.createSecretIfAbsent(secretFile);
        var security = new SecuritySettings(Optional.of(secretFile), Optional.empty(), Optional.empty());
        try (var server = NettyTransport.start("127.0.0.1", 0, security, 1);
                var client = NettyTransport.start("127.0.0.1", 0, security, 1)) {
            BytesValue message = BytesValue.of(ByteString.copyFrom(new byte[messageBytes]));
            server.register(FETCH, _ -> CompletableFuture.completedFuture(message));
            runCalls(client, server.getAddress(), callsPerSecond, WARMUP_SECONDS, window);
            long startCpuNanos = getCpuNanosOfOtherThreads();
            long[] latencyNanos = runCalls(client, server.getAddress(), callsPerSecond, MEASURED_SECONDS, window);
            double cpuNanos = (double) (getCpuNanosOfOtherThreads() - startCpuNanos);
            Arrays.sort(latencyNanos);
            int count = latencyNanos.length;
            System.out.printf(
                    "cores=%.3f cpu_us_per_call=%.1f p50_ms=%.2f p99_ms=%.2f max_ms=%.2f%n",
                    cpuNanos / 1e9 / MEASURED_SECONDS,
                    cpuNanos / 1e3 / count,
                    latencyNanos[count / 2] / 1e6,
                    latencyNanos[count - 1 - count / 100] / 1e6,
                    latencyNanos[count - 1] / 1e6);
        } finally {
            Files.delete(secretFile);
            Files.delete(secretFile.getParent());
        }
    }

    private static long[] runCalls(
            NettyTransport client, String address, int callsPerSecond, int seconds, BytesValue[] window) {
        long[] latencyNanos = new long[callsPerSecond * seconds];
        var calls = new CompletableFuture<?>[latencyNanos.length];
        long startNanos = System.nanoTime();
        for (int index = 0; index < calls.length; index++) {
            int callIndex = index;
            long scheduledNanos = startNanos + index * 1_000_000_000L / callsPerSecond;
            while (System.nanoTime() < scheduledNanos) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            }
            calls[index] = client.call(address, FETCH, BytesValue.getDefaultInstance(), Duration.ofSeconds(10))
                    .thenAccept(response -> {
                        latencyNanos[callIndex] = System.nanoTime() - scheduledNanos;
                        window[callIndex % window.length] = response;
                    });
        }
        CompletableFuture.allOf(calls).join();
        return latencyNanos;
    }

    /** Excludes this thread, whose time goes into pacing. */
    private static long getCpuNanosOfOtherThreads() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
                - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
