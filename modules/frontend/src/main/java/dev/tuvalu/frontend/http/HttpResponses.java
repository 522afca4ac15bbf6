package dev.tuvalu.frontend.http;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.frontend.admission.Admission;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;

/** Builds HTTP responses. Their bodies are heap arrays, so an unsent response needs no release. */
final class HttpResponses {
    private HttpResponses() {}

    static FullHttpResponse createResponse(HttpResponseStatus status, CharSequence contentType, byte[] body) {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return response;
    }

    static FullHttpResponse createJsonResponse(byte[] body) {
        return createResponse(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, body);
    }

    static FullHttpResponse createErrorResponse(HttpResponseStatus status, String code, String message) {
        FullHttpResponse response =
                createResponse(status, HttpHeaderValues.APPLICATION_JSON, JsonResponses.encodeError(code, message));
        if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)
                || status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
            response.headers().set(HttpHeaderNames.RETRY_AFTER, Admission.MAX_REFUSAL_DELAY.toSeconds());
        }
        return response;
    }

    static FullHttpResponse createErrorResponse(TuvaluException error) {
        FullHttpResponse response = createErrorResponse(
                toHttpStatus(error.getCode()), error.getCode().name(), String.valueOf(error.getMessage()));
        if (error.getCode() == ErrorCode.UNAUTHENTICATED) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return response;
    }

    private static HttpResponseStatus toHttpStatus(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT -> HttpResponseStatus.BAD_REQUEST;
            case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
            case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
            case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            case STALE, UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case INTERNAL -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
            case DATA_LOSS -> HttpResponseStatus.CONFLICT;
        };
    }
}
