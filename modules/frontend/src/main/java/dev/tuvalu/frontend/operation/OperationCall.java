package dev.tuvalu.frontend.operation;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.ScoringQueue;
import dev.tuvalu.frontend.admission.Admission;
import dev.tuvalu.frontend.admission.BulkExecutor;
import dev.tuvalu.frontend.admission.ConnectionGuard;
import dev.tuvalu.frontend.admission.RequestBody;
import dev.tuvalu.frontend.admission.Reservation;
import dev.tuvalu.frontend.admission.ThreadLoad;
import dev.tuvalu.frontend.admission.UploadPool;
import io.netty.buffer.ByteBuf;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * One authenticated call of an operation, over either protocol.
 *
 * <ul>
 *   <li>RECEIVING: a partial body is charged to the {@link UploadPool}.
 *   <li>RUNNING, from the end of the body: the request, its rows and its response are charged to the operation's
 *       budget, until both the service has responded and {@link #closeCall} has run.
 *   <li>REFUSED, from a failure while RECEIVING: the rest of the body is discarded.
 * </ul>
 *
 * The methods that the protocol calls run on the connection's I/O thread, and the abstract ones on any thread.
 */
public abstract class OperationCall<Q, R extends Message> implements UploadPool.Upload {
    private static final int UPLOAD_OVERHEAD_BYTES = 4 << 10;
    private static final int DECOMPRESSED_CHUNK_BYTES = 64 << 10;

    /** Exceeds every token, so a call that has saved something is never refused for its response. */
    private static final int MAX_UNCHARGED_RESPONSE_BYTES = 64 << 10;

    private enum State {
        RECEIVING,
        RUNNING,
        REFUSED
    }

    private final Operation<Q, R> operation;
    private final Admission admission;
    private final ConnectionGuard connection;
    private final ThreadLoad threadLoad;
    private final Reservation reservation;
    private final int maxInlineBytes;
    private final long startNanos = System.nanoTime();
    private final AtomicInteger holderCount = new AtomicInteger(1);
    private State state = State.RECEIVING;
    private final RequestBody body;
    private long uploadBytes;

    /** A request or a response of more than {@code maxInlineBytes} is processed by the {@link BulkExecutor}. */
    public OperationCall(
            Operation<Q, R> operation, Admission admission, ConnectionGuard connection, int maxInlineBytes) {
        this.maxInlineBytes = maxInlineBytes;
        threadLoad = admission.getThreadLoad(connection.getLoop());
        body = new RequestBody(threadLoad.getBodyBuffers(), maxInlineBytes);
        this.operation = operation;
        this.admission = admission;
        this.connection = connection;
        reservation = operation.createReservation();
    }

    /** Returns the length that the whole body declares, or less if that is unknown. Throws {@code TOO_LARGE}. */
    public abstract long validateLength(ByteString receivedBody);

    public abstract boolean isCompressed(ByteString completeBody);

    /** Returns whether a decoded request may refer to its body. The body's memory is reused after the service's response, or else after decoding. */
    public boolean refersToBody() {
        return false;
    }

    /** See {@link ScoringQueue.Call#getWeight}. */
    public int estimateWeight(ByteString completeBody) {
        return 1;
    }

    /** See {@link #refersToBody}. */
    public abstract Q decodeRequest(ByteString completeBody) throws IOException;

    public abstract boolean isJson();

    public abstract void sendResponse(Q request, R response);

    public abstract void sendError(TuvaluException error);

    /** Decompresses a gzip body and charges the result to the budget. Throws {@code TOO_LARGE} beyond {@code maxBytes}. */
    public final ByteString decompressBody(ByteString compressed, int maxBytes) throws IOException {
        // The JDK's GZIPInputStream recurses once per empty member, which overflows the stack.
        try (InputStream input = GzipCompressorInputStream.builder()
                .setInputStream(new BufferedInputStream(compressed.newInput()))
                .setDecompressConcatenated(true)
                .get()) {
            ByteString result = ByteString.EMPTY;
            byte[] chunk;
            do {
                chunk = input.readNBytes(DECOMPRESSED_CHUNK_BYTES);
                result = result.concat(UnsafeByteOperations.unsafeWrap(chunk));
                if (result.size() > maxBytes) {
                    throw ErrorMessages.createTooLarge(
                            "request", "exceeds the limit of %d bytes when decompressed".formatted(maxBytes));
                }
                reserveBytes(chunk.length);
            } while (chunk.length == DECOMPRESSED_CHUNK_BYTES);
            return result;
        }
    }

    /** Charges memory that decoding needs to the budget. Throws {@code OVERLOADED}. */
    public final void reserveBytes(long byteCount) {
        reservation.addBytes(byteCount);
    }

    public final void appendBody(ByteBuf content, boolean isLast) {
        if (state != State.RECEIVING) {
            return;
        }
        try {
            body.appendBytes(content);
            long declaredBytes = validateLength(body.getBytes());
            if (isLast) {
                startRequest();
            } else {
                reserveUpload(declaredBytes);
            }
        } catch (TuvaluException error) {
            refuseUpload(error);
        }
    }

    /** Called once, when the response has been written or the caller has gone. */
    public final void closeCall() {
        if (state == State.RECEIVING) {
            endUpload(State.REFUSED);
            body.clear();
        }
        reservation.markAbandoned();
        releaseHolder();
    }

    /** Fails the call if its body is still incomplete. */
    public final void refuseUpload(TuvaluException error) {
        if (state == State.RECEIVING) {
            endUpload(State.REFUSED);
            body.clear();
            failCall(error);
        }
    }

    public final long getStartNanos() {
        return startNanos;
    }

    @Override
    public final boolean isStalled(long nowNanos) {
        return connection.isStalled(nowNanos);
    }

    @Override
    public final void evictUpload() {
        connection
                .getLoop()
                .execute(() -> refuseUpload(new TuvaluException(
                        ErrorCode.OVERLOADED,
                        "The request body stalled while other requests needed its memory; send it again")));
    }

    /** A large body reserves its declared length, so that concurrent ones do not all fail halfway. */
    private void reserveUpload(long declaredBytes) {
        int receivedBytes = body.getBytes().size();
        long sizeBytes =
                UPLOAD_OVERHEAD_BYTES + (receivedBytes > Reservation.MAX_SMALL_BYTES ? declaredBytes : receivedBytes);
        if (sizeBytes > uploadBytes) {
            if (uploadBytes == 0) {
                connection.recordProgress();
            }
            uploadBytes = sizeBytes;
            admission.uploads.resizeUpload(this, sizeBytes);
        }
    }

    private void endUpload(State nextState) {
        state = nextState;
        if (uploadBytes > 0) {
            admission.uploads.releaseUpload(this);
        }
    }

    private void startRequest() {
        boolean isInline = body.getBytes().size() <= maxInlineBytes && !isCompressed(body.getBytes());
        if (operation.isScoring()) {
            enqueueScoringCall(isInline);
            return;
        }
        if (operation.isSheddable() && !threadLoad.tryAdmitRequest(connection, System.nanoTime())) {
            throw admission.threadOverload;
        }
        ByteString completeBody = takeBody(Reservation.MIN_BYTES, isInline);
        if (isInline) {
            executeRequest(completeBody);
        } else {
            admission.bulkExecutor.execute(() -> executeRequest(completeBody));
        }
    }

    private void enqueueScoringCall(boolean isInline) {
        ScoringQueue queue = isInline ? threadLoad.getScoringScheduler().getQueue() : admission.bulkScoringQueue;
        if (queue.shouldRefuseArrival(System.nanoTime())) {
            endUpload(State.REFUSED);
            refuseScoringCall();
            return;
        }
        var call = new QueuedCall(takeBody(UPLOAD_OVERHEAD_BYTES, isInline));
        if (isInline) {
            threadLoad.getScoringScheduler().submitCall(call, startNanos);
        } else {
            // The upload of a large body is no wait for a thread.
            queue.addCall(call, System.nanoTime());
            admission.bulkExecutor.execute(() -> queue.processNextCall(System.nanoTime()));
        }
    }

    /** Enters RUNNING with a charge of at least {@code minBytes}, or throws {@code OVERLOADED}. */
    private ByteString takeBody(int minBytes, boolean isInline) {
        reservation.addBytes(Math.max(minBytes, body.getBytes().size()));
        ByteString completeBody = isInline ? body.getBytes() : body.detachBytes();
        endUpload(State.RUNNING);
        holderCount.incrementAndGet();
        return completeBody;
    }

    /** Runs on the I/O thread. */
    private void refuseScoringCall() {
        body.clear();
        reservation.releaseBytes();
        TuvaluException error = operation.recordFailure(admission.threadOverload);
        threadLoad.getScoringRefusals().sendRefusal(() -> sendError(error));
    }

    private void executeRequest(ByteString completeBody) {
        try {
            if (reservation.getReservedBytes() < Reservation.MIN_BYTES) {
                reservation.addBytes(Reservation.MIN_BYTES - reservation.getReservedBytes());
            }
            Q request = decodeRequest(completeBody);
            if (!refersToBody()) {
                body.clear();
            }
            if (connection.isStale()) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE, "The node was paused after it had read the request; send it again");
            }
            var _ = operation.executeRequest(request, reservation, isJson()).whenComplete((response, error) -> {
                body.clear();
                Throwable failure = error != null ? error : chargeResponse(response);
                if (failure != null) {
                    failRequest(failure);
                } else if (response.getSerializedSize() > maxInlineBytes) {
                    admission.bulkExecutor.execute(() -> completeRequest(request, response));
                } else {
                    completeRequest(request, response);
                }
            });
        } catch (IOException error) {
            failRequest(ErrorMessages.createInvalidArgument(
                    "body", "cannot be decoded: " + Objects.requireNonNullElse(error.getMessage(), "it is truncated")));
        } catch (RuntimeException error) {
            failRequest(error);
        }
    }

    /** Charges a response that exceeds its estimate before it is encoded. Returns the refusal if the budget is exhausted. */
    private @Nullable TuvaluException chargeResponse(R response) {
        long sizeBytes = response.getSerializedSize();
        try {
            if (sizeBytes > Math.max(MAX_UNCHARGED_RESPONSE_BYTES, reservation.getReservedBytes())) {
                reservation.addBytes(sizeBytes - reservation.getReservedBytes());
            }
            return null;
        } catch (TuvaluException refusal) {
            return refusal;
        }
    }

    private void completeRequest(Q request, R response) {
        operation.recordSuccess(startNanos);
        admission.refusals.recordCall();
        try {
            sendResponse(request, response);
            releaseHolder();
        } catch (RuntimeException error) {
            failRequest(error);
        }
    }

    /** A delayed refusal must not hold the budget that it reports as exhausted. */
    private void failRequest(Throwable failure) {
        body.clear();
        reservation.releaseBytes();
        failCall(failure);
    }

    private void failCall(Throwable failure) {
        TuvaluException error = operation.recordFailure(failure);
        if (error.equals(ScoringQueue.RESUMED_READ_REFUSAL)) {
            // A longer delay would occupy the caller's streams, and leave the threads idle.
            connection.getLoop().execute(() -> threadLoad.getScoringRefusals().sendRefusal(() -> sendError(error)));
        } else if (error.getCode() == ErrorCode.OVERLOADED) {
            Admission.paceRefusal(admission.refusals, connection.getLoop(), () -> sendError(error));
        } else {
            sendError(error);
        }
    }

    private void releaseHolder() {
        if (holderCount.decrementAndGet() == 0) {
            reservation.releaseBytes();
        }
    }

    private final class QueuedCall implements ScoringQueue.Call {
        private final ByteString completeBody;

        QueuedCall(ByteString completeBody) {
            this.completeBody = completeBody;
        }

        @Override
        public int getWeight() {
            return estimateWeight(completeBody);
        }

        @Override
        public long getQueuedBytes() {
            return Math.max(UPLOAD_OVERHEAD_BYTES, completeBody.size());
        }

        @Override
        public void executeCall() {
            executeRequest(completeBody);
        }

        @Override
        public void refuseCall() {
            if (connection.getLoop().inEventLoop()) {
                refuseScoringCall();
            } else {
                connection.getLoop().execute(OperationCall.this::refuseScoringCall);
            }
        }
    }
}
