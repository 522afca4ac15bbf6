package dev.tuvalu.frontend.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.frontend.admission.Admission;
import dev.tuvalu.frontend.admission.BulkExecutor;
import dev.tuvalu.frontend.admission.ConnectionGuard;
import dev.tuvalu.frontend.operation.OperationCall;
import dev.tuvalu.request.JsonReader;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** Serves one call of an operation over HTTP. */
public final class JsonExchange<Q, R extends Message> extends OperationCall<Q, R> implements HttpExchange {
    private final HttpRoute.Call<Q, R> route;
    private final long contentLength;
    private final boolean isGzip;
    private final CompletableFuture<FullHttpResponse> response = new CompletableFuture<>();

    /** Throws if the head of {@code request} already shows that its body cannot be served. */
    JsonExchange(HttpRequest request, HttpRoute.Call<Q, R> route, Admission admission, ConnectionGuard connection) {
        super(route.operation(), admission, connection, BulkExecutor.MAX_INLINE_BYTES);
        this.route = route;
        contentLength = HttpUtil.getContentLength(request, 0L);
        validateLength(ByteString.EMPTY);
        String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
        isGzip = switch (encoding.toLowerCase(Locale.ROOT)) {
            case "gzip", "x-gzip" -> true;
            case "identity", "" -> false;
            default ->
                throw ErrorMessages.createInvalidArgument(
                        "Content-Encoding", "is " + ErrorMessages.quoteValue(encoding) + "; expected gzip or identity");
        };
    }

    @Override
    public CompletableFuture<FullHttpResponse> getResponse() {
        return response;
    }

    @Override
    public long validateLength(ByteString receivedBody) {
        long sizeBytes = Math.max(contentLength, receivedBody.size());
        if (sizeBytes > Limits.MAX_REQUEST_BYTES) {
            throw ErrorMessages.createRequestTooLarge(sizeBytes, Limits.MAX_REQUEST_BYTES);
        }
        return sizeBytes;
    }

    @Override
    public boolean isCompressed(ByteString completeBody) {
        return isGzip && !completeBody.isEmpty();
    }

    @Override
    public Q decodeRequest(ByteString completeBody) throws IOException {
        ByteString json =
                isCompressed(completeBody) ? decompressBody(completeBody, Limits.MAX_REQUEST_BYTES) : completeBody;
        return JsonReader.decodeBody(json.newInput(), route.decoder());
    }

    @Override
    public boolean isJson() {
        return true;
    }

    @Override
    public void sendResponse(Q request, R result) {
        response.complete(
                HttpResponses.createJsonResponse(JsonResponses.encodeResponse(route.encoder(), request, result)));
    }

    @Override
    public void sendError(TuvaluException error) {
        response.complete(HttpResponses.createErrorResponse(error));
    }
}
