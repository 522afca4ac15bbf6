package dev.tuvalu.microbenchmarks;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Measures round trips over bare TCP sockets under the traffic of a replica at peak, which is the floor of every
 * latency on those machines. It needs only the JDK. Start it on all machines within a second or two:
 *
 * <pre>java -cp CLASSES dev.tuvalu.microbenchmarks.NetworkBenchmark SECONDS OWN_HOST PEER_HOST...</pre>
 */
public final class NetworkBenchmark {
    private static final int PORT = 7399;
    private static final Duration START_DELAY = Duration.ofSeconds(4);
    private static final Duration WARM_UP = Duration.ofSeconds(2);

    private record Traffic(String name, int connectionCount, int responseBytes, Duration interval) {}

    private static final List<Traffic> TRAFFIC = List.of(
            new Traffic("scores", 20, 1_000, Duration.ofMillis(8)),
            new Traffic("steps", 16, 70_000, Duration.ofMillis(20)));

    private NetworkBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException, ExecutionException {
        Duration duration = Duration.ofSeconds(Long.parseLong(arguments[0]));
        List<String> peers = List.of(arguments).subList(2, arguments.length);
        ExecutorService threads =
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
        var listener = new ServerSocket(PORT, 1000, InetAddress.getAllByName(arguments[1])[0]);
        var _ = threads.submit(() -> {
            while (true) {
                Socket socket = listener.accept();
                var _ = threads.submit(() -> serveRequests(socket));
            }
        });
        Thread.sleep(START_DELAY);
        var results = new ArrayList<List<Future<long[]>>>();
        for (Traffic traffic : TRAFFIC) {
            results.add(new ArrayList<>());
            for (int index = 0; index < traffic.connectionCount(); index++) {
                String peer = peers.get(index % peers.size());
                results.getLast().add(threads.submit(() -> measureRoundTrips(peer, traffic, duration)));
            }
        }
        for (int index = 0; index < TRAFFIC.size(); index++) {
            printPercentiles(TRAFFIC.get(index), results.get(index));
        }
        // Peers that started later still need responses.
        Thread.sleep(START_DELAY);
    }

    private static void serveRequests(Socket socket) {
        try (socket) {
            socket.setTcpNoDelay(true);
            var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            byte[] response = new byte[input.readInt()];
            while (input.read() >= 0) {
                socket.getOutputStream().write(response);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static long[] measureRoundTrips(String peer, Traffic traffic, Duration duration) throws IOException {
        LongStream.Builder latencyNanos = LongStream.builder();
        try (var socket = new Socket(peer, PORT)) {
            socket.setTcpNoDelay(true);
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(Integer.BYTES)
                            .putInt(traffic.responseBytes())
                            .array());
            var input = new DataInputStream(socket.getInputStream());
            byte[] response = new byte[traffic.responseBytes()];
            long intervalNanos = traffic.interval().toNanos();
            long startNanos = System.nanoTime() + WARM_UP.toNanos();
            long dueNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(intervalNanos);
            for (; dueNanos - startNanos < duration.toNanos(); dueNanos += intervalNanos) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                long sentNanos = System.nanoTime();
                socket.getOutputStream().write(0);
                input.readFully(response);
                if (sentNanos - startNanos >= 0) {
                    latencyNanos.add(System.nanoTime() - sentNanos);
                }
            }
        }
        return latencyNanos.build().toArray();
    }

    private static void printPercentiles(Traffic traffic, List<Future<long[]>> results)
            throws InterruptedException, ExecutionException {
        LongStream.Builder merged = LongStream.builder();
        for (Future<long[]> result : results) {
            LongStream.of(result.get()).forEach(merged);
        }
        double[] millis =
                merged.build().sorted().mapToDouble(nanos -> nanos / 1e6).toArray();
        System.out.printf(
                "%s: p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms%n",
                traffic.name(),
                millis[millis.length / 2],
                millis[(int) (millis.length * 0.99)],
                millis[(int) (millis.length * 0.999)],
                millis[millis.length - 1]);
    }
}
