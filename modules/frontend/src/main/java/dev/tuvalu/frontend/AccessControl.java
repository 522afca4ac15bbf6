package dev.tuvalu.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** Decides which calls need the API token, and checks it. Thread-safe. */
final class AccessControl {
    enum Level {
        /** Health checks and static files, which reveal nothing about the model. */
        OPEN,
        /** Metrics and reflection, which need the token unless the listener is bound to a loopback address. */
        OPEN_ON_LOOPBACK,
        TOKEN
    }

    private static final String SCHEME = "Bearer ";

    private final byte[] apiToken;
    private final boolean isLoopbackListener;

    AccessControl(String apiToken, boolean isLoopbackListener) {
        this.apiToken = apiToken.getBytes(UTF_8);
        this.isLoopbackListener = isLoopbackListener;
    }

    /** Throws {@code UNAUTHENTICATED} unless the value of the authorization header satisfies {@code level}. */
    void checkAccess(Level level, @Nullable String authorization) {
        if (level == Level.OPEN || (level == Level.OPEN_ON_LOOPBACK && isLoopbackListener)) {
            return;
        }
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw new TuvaluException(
                    ErrorCode.UNAUTHENTICATED, "authorization: expected a header of the form \"Bearer <api_token>\"");
        }
        // The comparison time depends only on the length of its first argument.
        byte[] presented = authorization.substring(SCHEME.length()).strip().getBytes(UTF_8);
        if (!MessageDigest.isEqual(presented, apiToken)) {
            throw new TuvaluException(ErrorCode.UNAUTHENTICATED, "authorization: not this cluster's API token");
        }
    }
}
