package dev.tuvalu.snapshot.store;

import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** Writes one object that must not exist yet, in parts unless it is small. Closing it before its end aborts it. Confined to one thread. */
final class S3Upload extends OutputStream {
    private static final int MIN_PART_BYTES = 8 << 20;

    /** S3 allows 10,000 parts, which then hold about 480 GiB. */
    private static final int PARTS_PER_DOUBLING = 2000;

    private static final String WRITE_ID_KEY = "write-id";

    private final S3Store store;
    private final String name;
    private final List<CompletedPart> parts = new ArrayList<>();
    private final Map<String, String> metadata =
            Map.of(WRITE_ID_KEY, UUID.randomUUID().toString());
    private Arena arena = Arena.ofConfined();
    private ByteBuffer buffer = arena.allocate(MIN_PART_BYTES).asByteBuffer();

    /** Empty unless a multipart upload is open. */
    private String uploadId = "";

    S3Upload(S3Store store, String name) {
        this.store = store;
        this.name = name;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int start, int length) throws IOException {
        for (int offset = start; offset < start + length; ) {
            if (!buffer.hasRemaining()) {
                uploadPart();
            }
            int byteCount = Math.min(buffer.remaining(), start + length - offset);
            buffer.put(bytes, offset, byteCount);
            offset += byteCount;
        }
    }

    /** Makes the object visible. */
    void finishUpload() throws IOException {
        try {
            createObject();
        } catch (IOException error) {
            // After a lost response, the service refuses the SDK's retry because of the first attempt's object.
            if (!isOwnObjectStored(error)) {
                throw error;
            }
        }
        uploadId = "";
    }

    private boolean isOwnObjectStored(IOException writeError) {
        try {
            ResponseInputStream<GetObjectResponse> object = store.callService(
                    name,
                    client -> client.getObject(
                            request -> request.bucket(store.getBucket()).key(store.getKey(name))));
            object.abort();
            return object.response().metadata().entrySet().stream()
                    .anyMatch(entry -> Ascii.equalsIgnoreCase(entry.getKey(), WRITE_ID_KEY)
                            && metadata.containsValue(entry.getValue()));
        } catch (IOException error) {
            writeError.addSuppressed(error);
            return false;
        }
    }

    private void createObject() throws IOException {
        if (uploadId.isEmpty()) {
            buffer.flip();
            store.callService(
                    name,
                    client -> client.putObject(
                            request -> request.bucket(store.getBucket())
                                    .key(store.getKey(name))
                                    .contentMD5(computeMd5())
                                    .metadata(metadata)
                                    .ifNoneMatch("*"),
                            createBody()));
            return;
        }
        uploadPart();
        store.callService(
                name,
                client -> client.completeMultipartUpload(request -> request.bucket(store.getBucket())
                        .key(store.getKey(name))
                        .uploadId(uploadId)
                        .multipartUpload(upload -> upload.parts(parts))
                        .ifNoneMatch("*")));
    }

    @Override
    public void close() throws IOException {
        arena.close();
        if (!uploadId.isEmpty()) {
            abortUpload(store, name, uploadId);
        }
    }

    static void abortUpload(S3Store store, String name, String uploadId) throws IOException {
        store.callService(
                name,
                client -> client.abortMultipartUpload(request -> request.bucket(store.getBucket())
                        .key(store.getKey(name))
                        .uploadId(uploadId)));
    }

    @SuppressWarnings("MustBeClosedChecker") // The stream closes its current arena.
    private void uploadPart() throws IOException {
        if (uploadId.isEmpty()) {
            uploadId = store.callService(
                            name,
                            client -> client.createMultipartUpload(request -> request.bucket(store.getBucket())
                                    .key(store.getKey(name))
                                    .metadata(metadata)))
                    .uploadId();
        }
        int partNumber = parts.size() + 1;
        buffer.flip();
        String tag = store.callService(
                        name,
                        client -> client.uploadPart(
                                request -> request.bucket(store.getBucket())
                                        .key(store.getKey(name))
                                        .uploadId(uploadId)
                                        .partNumber(partNumber)
                                        .contentMD5(computeMd5()),
                                createBody()))
                .eTag();
        parts.add(CompletedPart.builder().partNumber(partNumber).eTag(tag).build());
        buffer.clear();
        if (partNumber % PARTS_PER_DOUBLING == 0) {
            int partBytes = 2 * buffer.capacity();
            arena.close();
            arena = Arena.ofConfined();
            buffer = arena.allocate(partBytes).asByteBuffer();
        }
    }

    private RequestBody createBody() {
        return RequestBody.fromContentProvider(
                () -> new ByteBufferBackedInputStream(buffer.duplicate()),
                buffer.remaining(),
                "application/octet-stream");
    }

    @SuppressWarnings("deprecation") // It detects damage in transit, and every S3 service supports it.
    private String computeMd5() {
        return BaseEncoding.base64()
                .encode(Hashing.md5().hashBytes(buffer.duplicate()).asBytes());
    }
}
