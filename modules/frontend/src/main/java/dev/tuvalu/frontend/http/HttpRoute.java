package dev.tuvalu.frontend.http;

import com.google.protobuf.Message;
import dev.tuvalu.frontend.admission.AccessControl;
import dev.tuvalu.frontend.operation.Operation;
import dev.tuvalu.request.JsonReader;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.util.function.Supplier;

/** The handler of one HTTP path. */
sealed interface HttpRoute {
    /** An operation, which always needs the API token, with its JSON codec. */
    record Call<Q, R extends Message>(
            HttpMethod method,
            Operation<Q, R> operation,
            JsonReader.Decoder<Q> decoder,
            JsonResponses.Encoder<Q, R> encoder)
            implements HttpRoute {}

    /**
     * A GET request that takes no input.
     *
     * @param isSlow whether the response must be produced off the I/O thread
     */
    record Resource(AccessControl.Level level, boolean isSlow, Supplier<FullHttpResponse> supplier)
            implements HttpRoute {}
}
