package dev.tuvalu.frontend.grpc;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.frontend.admission.Admission;
import dev.tuvalu.frontend.admission.BulkExecutor;
import dev.tuvalu.frontend.admission.ConnectionGuard;
import dev.tuvalu.frontend.operation.Operation;
import dev.tuvalu.frontend.operation.OperationCall;
import java.io.IOException;

/** Serves one call of an operation as a unary gRPC method. Its body is one length-prefixed message. */
public final class GrpcCall<Q extends Message, R extends Message> extends OperationCall<Q, R> {
    /** A uint8 that is 1 for a compressed message, and the message's big-endian uint32 length. */
    static final int PREFIX_BYTES = Byte.BYTES + Integer.BYTES;

    /** Two and a half batched requests of 200 candidates. */
    private static final int BATCH_BYTES_PER_WEIGHT = 12 << 10;

    /** An operation with the type, the parser and the size limit of its request. */
    public record Method<Q extends Message, R extends Message>(
            Operation<Q, R> operation, Descriptor requestType, Parser<Q> parser, int maxMessageBytes) {
        public Method {
            parser = DiscardUnknownFieldsParser.wrap(parser);
        }

        boolean isScoreBatch() {
            return requestType.equals(ScoreBatchRequest.getDescriptor());
        }
    }

    private final Method<Q, R> method;
    private final GrpcResponder responder;
    private final int streamId;
    private volatile long responseNanos;
    private volatile boolean hasResponse;

    GrpcCall(
            Method<Q, R> method,
            GrpcResponder responder,
            int streamId,
            Admission admission,
            ConnectionGuard connection) {
        super(
                method.operation(),
                admission,
                connection,
                method.isScoreBatch() ? BulkExecutor.MAX_INLINE_BATCH_BYTES : BulkExecutor.MAX_INLINE_BYTES);
        this.method = method;
        this.responder = responder;
        this.streamId = streamId;
    }

    /** Returns whether the response was handed to the connection before {@code nanos}. */
    boolean hasResponseBefore(long nanos) {
        return hasResponse && responseNanos - nanos < 0;
    }

    @Override
    public long validateLength(ByteString receivedBody) {
        long messageBytes = Math.max(readMessageLength(receivedBody), receivedBody.size() - PREFIX_BYTES);
        if (messageBytes > method.maxMessageBytes()) {
            throw ErrorMessages.createRequestTooLarge(messageBytes, method.maxMessageBytes());
        }
        return PREFIX_BYTES + messageBytes;
    }

    @Override
    public boolean isCompressed(ByteString completeBody) {
        return !completeBody.isEmpty() && completeBody.byteAt(0) != 0;
    }

    /** No call starts with a grpc-encoding other than gzip and identity. */
    @Override
    public Q decodeRequest(ByteString completeBody) throws IOException {
        if (completeBody.size() != PREFIX_BYTES + readMessageLength(completeBody)) {
            throw ErrorMessages.createInvalidArgument(
                    "request", "has %d bytes; expected exactly one complete message".formatted(completeBody.size()));
        }
        ByteString message = completeBody.substring(PREFIX_BYTES);
        if (isCompressed(completeBody)) {
            message = decompressBody(message, method.maxMessageBytes());
        }
        // Protobuf has a slower decoder for chunks, whose first use, typically in an overload, would also deoptimize
        // the parsers.
        if (message.asReadOnlyByteBufferList().size() > 1) {
            reserveBytes(message.size());
            message = UnsafeByteOperations.unsafeWrap(message.toByteArray());
        }
        reserveBytes(ParsedSize.estimateBytes(message, method.requestType(), method.maxMessageBytes()));
        CodedInputStream input = message.newCodedInput();
        input.enableAliasing(refersToBody());
        Q request = method.parser().parseFrom(input);
        input.checkLastTagWas(0);
        return request;
    }

    /** The packed_ids of a batch are not copied. A single request may wait for a token, and would keep a buffer for that long. */
    @Override
    public boolean refersToBody() {
        return method.isScoreBatch();
    }

    @Override
    public int estimateWeight(ByteString completeBody) {
        return method.isScoreBatch()
                ? 1 + Math.min(completeBody.size(), BulkExecutor.MAX_INLINE_BATCH_BYTES) / BATCH_BYTES_PER_WEIGHT
                : 1;
    }

    @Override
    public boolean isJson() {
        return false;
    }

    @Override
    public void sendResponse(Q request, R response) {
        responseNanos = System.nanoTime();
        hasResponse = true;
        responder.sendMessage(streamId, response);
    }

    @Override
    public void sendError(TuvaluException error) {
        responder.sendError(streamId, error);
    }

    private static long readMessageLength(ByteString body) {
        return body.size() < PREFIX_BYTES
                ? 0
                : Integer.toUnsignedLong(
                        Ints.fromBytes(body.byteAt(1), body.byteAt(2), body.byteAt(3), body.byteAt(4)));
    }
}
