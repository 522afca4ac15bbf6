package dev.tuvalu.frontend;

import com.google.protobuf.Message;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;

/** Serves one operation over HTTP. The body is charged as it arrives, so a declared length alone reserves nothing. */
final class JsonExchange<Q, R extends Message> implements HttpExchange {
    private final HttpRoute.Call<Q, R> route;
    private final BulkExecutor bulkExecutor;
    private final Reservation reservation;
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<FullHttpResponse> response = new CompletableFuture<>();
    private ByteBuf body = Unpooled.buffer(0);
    private boolean isExecuting;

    /** Throws {@code OVERLOADED} if the request is not admitted. */
    JsonExchange(HttpRoute.Call<Q, R> route, BulkExecutor bulkExecutor) {
        this.route = route;
        this.bulkExecutor = bulkExecutor;
        reservation = route.operation().reserveCapacity();
    }

    static void validateBodySize(long sizeBytes) {
        if (sizeBytes > Limits.MAX_REQUEST_BYTES) {
            throw ErrorMessages.createRequestTooLarge(sizeBytes);
        }
    }

    @Override
    public CompletableFuture<FullHttpResponse> getResponse() {
        return response;
    }

    @Override
    public void appendBody(ByteBuf content) {
        if (response.isDone()) {
            return;
        }
        try {
            validateBodySize((long) body.readableBytes() + content.readableBytes());
            reservation.addBytes(content.readableBytes());
            body.writeBytes(content);
        } catch (TuvaluException error) {
            body = Unpooled.EMPTY_BUFFER;
            reservation.releaseBytes();
            failRequest(error);
        }
    }

    @Override
    public void endBody() {
        if (!response.isDone()) {
            isExecuting = true;
            bulkExecutor.executeBySize(body.readableBytes(), this::executeRequest);
        }
    }

    @Override
    public void releaseResources() {
        if (isExecuting) {
            // A disconnect does not stop the service, which holds the request until it responds.
            var _ = response.thenRun(reservation::releaseBytes);
        } else {
            reservation.releaseBytes();
        }
    }

    private void executeRequest() {
        try {
            Q request = JsonReader.decodeBody(body.array(), body.readableBytes(), route.decoder());
            var _ = route.operation().executeRequest(request).whenComplete((result, error) -> {
                if (error == null) {
                    bulkExecutor.executeBySize(result.getSerializedSize(), () -> completeRequest(request, result));
                } else {
                    failRequest(error);
                }
            });
        } catch (RuntimeException error) {
            failRequest(error);
        }
    }

    private void completeRequest(Q request, R result) {
        try {
            byte[] json = JsonResponses.encodeResponse(route.encoder(), request, result);
            route.operation().recordSuccess(startNanos);
            response.complete(HttpResponses.createJsonResponse(json));
        } catch (RuntimeException error) {
            failRequest(error);
        }
    }

    private void failRequest(Throwable error) {
        response.complete(HttpResponses.createErrorResponse(route.operation().recordFailure(error)));
    }
}
