package dev.tuvalu.snapshot.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

class ResumingInputStreamTest {
    private static final byte[] CONTENT = "0123456789".getBytes(UTF_8);

    @Test
    void continuesWhereEachConnectionHasEnded() throws IOException {
        try (var input = new ResumingInputStream(offset -> openResponse(offset, 2))) {
            assertThat(input.readAllBytes()).isEqualTo(CONTENT);
        }
    }

    @Test
    void failsIfNoConnectionDeliversAFurtherByte() throws IOException {
        try (var input = new ResumingInputStream(offset -> openResponse(offset, offset == 0 ? 4 : 0))) {
            assertThatThrownBy(input::readAllBytes).hasMessage("The connection ended at byte 4 of 10");
        }
    }

    private static ResponseInputStream<GetObjectResponse> openResponse(long offset, int deliveredBytes) {
        return new ResponseInputStream<>(
                GetObjectResponse.builder()
                        .contentLength(CONTENT.length - offset)
                        .build(),
                new ByteArrayInputStream(CONTENT, (int) offset, deliveredBytes));
    }
}
