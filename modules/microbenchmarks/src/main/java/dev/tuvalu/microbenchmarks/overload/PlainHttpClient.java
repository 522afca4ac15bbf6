package dev.tuvalu.microbenchmarks.overload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Calls one node over HTTP/1.1, with a thread and a connection per pending call. It ignores Retry-After. */
final class PlainHttpClient {
    private static final Pattern CONTENT_LENGTH = Pattern.compile("content-length: (\\d+)");

    private record OpenSocket(Socket socket, InputStream input) {}

    private final URI node;
    private final Proxy proxy;
    private final String head;
    private final Deque<OpenSocket> idleSockets = new ConcurrentLinkedDeque<>();

    PlainHttpClient(URI node, Proxy proxy, String path, String apiToken) {
        this.node = node;
        this.proxy = proxy;
        head = "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: ".formatted(path, apiToken);
    }

    static String readHead(InputStream input) throws IOException {
        var text = new StringBuilder();
        for (int lastBytes = 0; lastBytes != 0x0d0a0d0a; ) {
            int next = input.read();
            if (next < 0) {
                throw new EOFException();
            }
            text.append((char) next);
            lastBytes = lastBytes << Byte.SIZE | next;
        }
        return text.toString();
    }

    /** Makes one attempt, and returns whether it succeeded. */
    CompletableFuture<Boolean> postBody(String body) {
        return CompletableFuture.supplyAsync(
                () -> exchangeMessages((head + body.length() + "\r\n\r\n" + body).getBytes(UTF_8)),
                Thread::startVirtualThread);
    }

    private boolean exchangeMessages(byte[] request) {
        OpenSocket open = idleSockets.pollFirst();
        Socket socket = open == null ? new Socket(proxy) : open.socket();
        try {
            if (open == null) {
                int timeoutMillis = (int) OverloadBenchmark.ATTEMPT_TIMEOUT.toMillis();
                socket.connect(new InetSocketAddress(node.getHost(), node.getPort()), timeoutMillis);
                socket.setSoTimeout(timeoutMillis);
                socket.setTcpNoDelay(true);
                open = new OpenSocket(socket, new BufferedInputStream(socket.getInputStream()));
            }
            socket.getOutputStream().write(request);
            String responseHead = readHead(open.input());
            Matcher length = CONTENT_LENGTH.matcher(responseHead);
            open.input().skipNBytes(length.find() ? Long.parseLong(length.group(1)) : 0);
            idleSockets.addFirst(open);
            return responseHead.startsWith("HTTP/1.1 200");
        } catch (IOException _) {
            closeSocket(socket);
            return false;
        }
    }

    private static void closeSocket(Socket socket) {
        try {
            socket.close();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
