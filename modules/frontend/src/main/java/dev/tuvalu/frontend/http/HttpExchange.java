package dev.tuvalu.frontend.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;

/** The handling of one HTTP request. Its methods run on the connection's I/O thread. */
interface HttpExchange {
    /** Returns the response, which may be complete before the body has been read. It never fails. */
    CompletableFuture<FullHttpResponse> getResponse();

    /** Consumes a part of the body, without retaining the buffer. */
    default void appendBody(ByteBuf content, boolean isLast) {}

    /** Called once, when the response has been written or the connection has closed. */
    default void closeCall() {}

    /** Returns an exchange that discards the body. */
    static HttpExchange respondWith(FullHttpResponse response) {
        var result = CompletableFuture.completedFuture(response);
        return () -> result;
    }
}
