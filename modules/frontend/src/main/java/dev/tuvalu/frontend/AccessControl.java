package dev.tuvalu.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.security.SecuritySettings;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

    private static final Logger LOGGER = LoggerFactory.getLogger(AccessControl.class);

    /** Limits the reads of the token file that unknown tokens cause. */
    private static final double MAX_RELOADS_PER_SECOND = 10;

    private final SecuritySettings security;
    private final boolean isLoopbackListener;
    private final RateLimiter reloadLimiter = RateLimiter.create(MAX_RELOADS_PER_SECOND);
    private volatile List<byte[]> apiTokens;
    private boolean isFileInvalid;

    AccessControl(SecuritySettings security, boolean isLoopbackListener) {
        this.security = security;
        this.isLoopbackListener = isLoopbackListener;
        apiTokens = readTokens();
    }

    /** Reads the token file again. The previous tokens stay valid while it is missing or invalid, as during an edit. */
    synchronized void reloadTokens() {
        try {
            apiTokens = readTokens();
            isFileInvalid = false;
        } catch (IllegalArgumentException | UncheckedIOException error) {
            if (!isFileInvalid) {
                LOGGER.warn("Keeping the previous API tokens: {}", error.getMessage());
            }
            isFileInvalid = true;
        }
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
        byte[] presented = authorization.substring(SCHEME.length()).strip().getBytes(UTF_8);
        if (isValid(presented)) {
            return;
        }
        // A command uses a new first line at once, before the periodic reload has seen it.
        if (reloadLimiter.tryAcquire()) {
            reloadTokens();
        }
        if (!isValid(presented)) {
            throw new TuvaluException(ErrorCode.UNAUTHENTICATED, "authorization: not this cluster's API token");
        }
    }

    private boolean isValid(byte[] presented) {
        boolean isValid = false;
        for (byte[] token : apiTokens) {
            // The comparison time depends only on the length of its first argument.
            isValid |= MessageDigest.isEqual(presented, token);
        }
        return isValid;
    }

    private List<byte[]> readTokens() {
        return security.readApiTokens().stream()
                .map(token -> token.getBytes(UTF_8))
                .toList();
    }
}
