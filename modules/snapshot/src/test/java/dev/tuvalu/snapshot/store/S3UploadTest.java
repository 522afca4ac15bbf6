package dev.tuvalu.snapshot.store;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.SetSystemProperty;

@SetSystemProperty(key = "aws.accessKeyId", value = "test")
@SetSystemProperty(key = "aws.secretAccessKey", value = "test")
class S3UploadTest {
    private final Headers storedMetadata = new Headers();
    private boolean isStored;

    @Test
    void finishesAfterTheResponseToItsWriteIsLost() {
        assertThatCode(this::uploadObject).doesNotThrowAnyException();
    }

    @Test
    void failsIfAnotherUploadHasWrittenTheObject() throws IOException {
        uploadObject();

        assertThatIOException().isThrownBy(this::uploadObject).withMessageContaining("Another process has written");
    }

    private void uploadObject() throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::handleRequest);
        server.start();
        var settings = new S3Settings(
                "http://127.0.0.1:" + server.getAddress().getPort(), "us-east-1", /* usesInstanceRole= */ false);
        try (var store = new S3Store("s3://bucket/snapshot", settings);
                var upload = new S3Upload(store, "dense.bin")) {
            upload.write(1);
            upload.finishUpload();
        } finally {
            server.stop(0);
        }
    }

    /** Stores the metadata of one object, and closes the connection instead of acknowledging it. */
    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            if (!exchange.getRequestMethod().equals("PUT")) {
                exchange.getResponseHeaders().putAll(storedMetadata);
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, -1);
            } else if (isStored) {
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_PRECON_FAILED, -1);
            } else {
                isStored = true;
                exchange.getRequestHeaders().forEach((name, values) -> {
                    if (name.toLowerCase(Locale.ROOT).startsWith("x-amz-meta-")) {
                        storedMetadata.put(name, values);
                    }
                });
            }
        }
    }
}
