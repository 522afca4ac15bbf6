package dev.tuvalu.microbenchmarks.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Times sequential HTTP/JSON requests of several sizes against a {@link BenchmarkServer}. Argument: PORT. */
final class HttpBenchmark {
    private static final long MEASUREMENT_NANOS = SECONDS.toNanos(2);

    private HttpBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        var random = new Random(1);
        Supplier<Long> ids = () -> random.nextLong(Long.MAX_VALUE);
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0]))) {
            socket.setTcpNoDelay(true);
            for (int count : new int[] {1, 500, 50_000}) {
                String events = Stream.generate(
                                () -> "{'user': %d, 'clip': %d, 'author': %d, 'category': 17, 'action': 'view'}"
                                        .formatted(ids.get(), ids.get(), ids.get()))
                        .limit(count)
                        .collect(joining(", "));
                timeRequests(socket, "/v1/events", count, "{'batch_id': 'b', 'events': [" + events + "]}");
            }
            for (int count : new int[] {1, 200, 5_000}) {
                String candidates = Stream.generate(
                                () -> "{'clip': %d, 'author': %d, 'category': 17}".formatted(ids.get(), ids.get()))
                        .limit(count)
                        .collect(joining(", "));
                timeRequests(socket, "/v1/score", count, "{'user': 1, 'candidates': [" + candidates + "]}");
            }
        }
    }

    private static void timeRequests(Socket socket, String path, int count, String body) throws IOException {
        String head = "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(path, BenchmarkServer.API_TOKEN, body.length());
        byte[] request = (head + body.replace('\'', '"')).getBytes(UTF_8);
        repeatRequest(socket, request);
        Histogram latencies = repeatRequest(socket, request);
        System.out.printf(
                "%s, %d elements: p50 %.3f ms, p99 %.3f ms%n",
                path, count, latencies.getValueAtPercentile(50) / 1e6, latencies.getValueAtPercentile(99) / 1e6);
    }

    private static Histogram repeatRequest(Socket socket, byte[] request) throws IOException {
        var input = new BufferedInputStream(socket.getInputStream());
        var latencies = new Histogram(2);
        long endNanos = System.nanoTime() + MEASUREMENT_NANOS;
        for (long startNanos = System.nanoTime(); startNanos < endNanos; startNanos = System.nanoTime()) {
            socket.getOutputStream().write(request);
            skipResponse(input);
            latencies.recordValue(System.nanoTime() - startNanos);
        }
        return latencies;
    }

    private static void skipResponse(InputStream input) throws IOException {
        String statusLine = readLine(input);
        if (!statusLine.startsWith("HTTP/1.1 200")) {
            throw new IOException("The status line is \"" + statusLine + "\"; expected 200");
        }
        int contentLength = 0;
        for (String line = readLine(input); !line.isEmpty(); line = readLine(input)) {
            if (line.startsWith("content-length:")) {
                contentLength =
                        Integer.parseInt(line.substring(line.indexOf(':') + 1).strip());
            }
        }
        input.skipNBytes(contentLength);
    }

    private static String readLine(InputStream input) throws IOException {
        var line = new StringBuilder();
        for (int next = input.read(); next >= 0 && next != '\n'; next = input.read()) {
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
