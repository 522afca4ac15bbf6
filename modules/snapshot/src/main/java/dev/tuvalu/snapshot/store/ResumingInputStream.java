package dev.tuvalu.snapshot.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.function.IOFunction;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** Reads one object, and continues at the same offset after a broken connection. A restore keeps it open for minutes. */
final class ResumingInputStream extends InputStream {
    private static final int MAX_FAILURES_WITHOUT_PROGRESS = 3;

    private final IOFunction<Long, ResponseInputStream<GetObjectResponse>> openAtOffset;
    private final long sizeBytes;
    private ResponseInputStream<GetObjectResponse> response;
    private long offset;

    ResumingInputStream(IOFunction<Long, ResponseInputStream<GetObjectResponse>> openAtOffset) throws IOException {
        this.openAtOffset = openAtOffset;
        this.response = openAtOffset.apply(0L);
        this.sizeBytes = response.response().contentLength();
    }

    @Override
    public int read() throws IOException {
        var bytes = new byte[1];
        return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int start, int length) throws IOException {
        for (int failureCount = 1; offset < sizeBytes; failureCount++) {
            try {
                int byteCount = response.read(bytes, start, length);
                if (byteCount < 0) {
                    throw new EOFException("The connection ended at byte %d of %d".formatted(offset, sizeBytes));
                }
                offset += byteCount;
                return byteCount;
            } catch (IOException error) {
                if (failureCount == MAX_FAILURES_WITHOUT_PROGRESS) {
                    throw error;
                }
                response.abort();
                response = openAtOffset.apply(offset);
            }
        }
        return -1;
    }

    /** The SDK would otherwise download the rest, to reuse the connection. */
    @Override
    public void close() throws IOException {
        if (offset < sizeBytes) {
            response.abort();
        } else {
            response.close();
        }
    }
}
