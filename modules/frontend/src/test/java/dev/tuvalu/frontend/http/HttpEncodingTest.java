package dev.tuvalu.frontend.http;

import static dev.tuvalu.frontend.ServerFixture.BATCH;
import static dev.tuvalu.frontend.ServerFixture.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.frontend.ServerFixture;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpEncodingTest {
    private ServerFixture fixture;

    @BeforeEach
    void startServer(@TempDir Path directory) {
        fixture = new ServerFixture(directory, Map.of());
    }

    @AfterEach
    void stopServer() {
        fixture.close();
    }

    @Test
    void decodesAGzipBodyToTheSameBatch() throws Exception {
        fixture.postJson("/v1/events", BATCH);

        assertThat(postEvents("GZIP", compressJson(BATCH)).statusCode()).isEqualTo(200);
        assertThat(fixture.node.requests).hasSize(2).containsOnly(fixture.node.requests.getFirst());
    }

    @Test
    void appliesTheSizeLimitToTheDecompressedBody() throws Exception {
        String largestBody = BATCH + " ".repeat(Limits.MAX_REQUEST_BYTES - BATCH.length());

        assertThat(postEvents("gzip", compressJson(largestBody)).statusCode()).isEqualTo(200);
        assertError(postEvents("gzip", compressJson(largestBody + " ")), 413, "TOO_LARGE", "request: exceeds");
    }

    @Test
    void decodesABodyAfterThousandsOfEmptyGzipMembers() throws Exception {
        var body = new ByteArrayOutputStream();
        byte[] emptyMember = compressJson("");
        for (int index = 0; index < 100_000; index++) {
            body.write(emptyMember);
        }
        body.write(compressJson(BATCH));

        assertThat(postEvents("gzip", body.toByteArray()).statusCode()).isEqualTo(200);
    }

    @Test
    void refusesDamagedGzipAndOtherEncodings() throws Exception {
        byte[] body = compressJson(BATCH);
        assertError(postEvents("br", body), 400, "INVALID_ARGUMENT", "Content-Encoding: is 'br'");
        assertError(postEvents("gzip", BATCH.getBytes(UTF_8)), 400, "INVALID_ARGUMENT", "body: cannot be decoded");
        assertError(postEvents("gzip", Arrays.copyOf(body, body.length - 1)), 400, "INVALID_ARGUMENT", "body:");
        body[body.length - 5]++;
        assertError(postEvents("gzip", body), 400, "INVALID_ARGUMENT", "body: cannot be decoded");
        assertThat(fixture.node.requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1700000000000", "1.7e12", "'2023-11-14T22:13:20Z'", "null"})
    void ignoresTheTimestampOfAnEvent(String timestamp) throws Exception {
        fixture.postJson("/v1/events", BATCH);
        fixture.postJson("/v1/events", BATCH.replace("'user'", "'timestamp_ms': " + timestamp + ", 'user'"));

        assertThat(fixture.node.requests).hasSize(2).containsOnly(fixture.node.requests.getFirst());
    }

    @ParameterizedTest
    @EnumSource(names = {"OVERLOADED", "STALE", "UNAVAILABLE"})
    void tellsTheCallerWhenToRetry(ErrorCode code) throws Exception {
        fixture.node.precondition = CompletableFuture.failedFuture(new TuvaluException(code, "shard 3"));

        assertThat(fixture.postJson("/v1/events", BATCH).headers().firstValue("Retry-After"))
                .hasValue("1");
    }

    private HttpResponse<String> postEvents(String encoding, byte[] body) throws Exception {
        return fixture.sendRequest(fixture.createPost("/v1/events", "")
                .header("Content-Encoding", encoding)
                .POST(BodyPublishers.ofByteArray(body)));
    }

    private static byte[] compressJson(String body) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(bytes)) {
            output.write(body.replace('\'', '"').getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
