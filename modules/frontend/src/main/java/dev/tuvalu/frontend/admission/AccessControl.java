package dev.tuvalu.frontend.admission;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.security.ApiTokenFile;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.core.security.TokenScope;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which calls need an API token, and checks the token and its scope. Thread-safe. */
public final class AccessControl {
    public enum Level {
        /** Health checks and static files, which reveal nothing about the model. */
        OPEN,
        /** Metrics and reflection, which need the token unless the listener is bound to a loopback address. */
        OPEN_ON_LOOPBACK,
        TOKEN
    }

    /** The period of {@link #pollFile}. */
    public static final int POLL_SECONDS = 1;

    private static final String SCHEME = "Bearer ";

    private static final Logger LOGGER = LoggerFactory.getLogger(AccessControl.class);

    /** Limits the reads of the token file that unknown tokens cause. */
    private static final double MAX_RELOADS_PER_SECOND = 10;

    private final Path tokenPath;
    private final boolean isLoopbackListener;
    private final RateLimiter reloadLimiter = RateLimiter.create(MAX_RELOADS_PER_SECOND);
    private volatile Map<String, TokenScope> scopesByToken;
    private volatile boolean isFileInvalid;
    /** Whether every read since the last {@link #pollFile} has found the file blank, missing or inaccessible. */
    private boolean isEmptySinceLastPoll;

    public AccessControl(SecuritySettings security, boolean isLoopbackListener) {
        this.tokenPath = security.requireApiTokenFile();
        this.isLoopbackListener = isLoopbackListener;
        ApiTokenFile file = ApiTokenFile.readFile(tokenPath);
        file.validateFile();
        scopesByToken = file.getScopesByToken();
    }

    /**
     * Called periodically. A file that is blank, missing or inaccessible revokes every token once it has been so for a whole
     * period, because an editor that saves the file passes through those states.
     */
    public synchronized void pollFile() {
        boolean isEmpty = reloadTokens();
        if (isEmpty && isEmptySinceLastPoll) {
            scopesByToken = Map.of();
        }
        isEmptySinceLastPoll = isEmpty;
    }

    /**
     * Reads the token file again, and returns whether it is blank, missing or inaccessible, which changes no token. Any other
     * invalid file revokes what it no longer lists, but grants nothing.
     */
    private synchronized boolean reloadTokens() {
        // Unlike a read, this check does not fail when the process is out of file descriptors.
        boolean isEmpty = !Files.isReadable(tokenPath) || Files.isDirectory(tokenPath);
        try {
            ApiTokenFile file = ApiTokenFile.readFile(tokenPath);
            isEmpty = file.isBlank();
            if (!isEmpty) {
                isEmptySinceLastPoll = false;
                revokeUnlisted(file.getScopesByToken());
            }
            file.validateFile();
            scopesByToken = file.getScopesByToken();
            isFileInvalid = false;
        } catch (IllegalArgumentException | UncheckedIOException error) {
            if (!isFileInvalid) {
                LOGGER.warn("Accepting no new API token: {}", error.getMessage());
            }
            isFileInvalid = true;
        }
        return isEmpty;
    }

    public boolean isFileInvalid() {
        return isFileInvalid;
    }

    /** Throws {@code UNAUTHENTICATED} unless the value of the authorization header satisfies {@code level}. */
    public void checkAccess(Level level, @Nullable String authorization) {
        if (level == Level.TOKEN || (level == Level.OPEN_ON_LOOPBACK && !isLoopbackListener)) {
            checkScope(TokenScope.READ, authorization);
        }
    }

    /** Throws {@code UNAUTHENTICATED} without a valid token, and {@code PERMISSION_DENIED} if its scope is too narrow. */
    public void checkScope(TokenScope requiredScope, @Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw new TuvaluException(
                    ErrorCode.UNAUTHENTICATED, "authorization: expected a header of the form \"Bearer <api_token>\"");
        }
        byte[] presented = authorization.substring(SCHEME.length()).strip().getBytes(UTF_8);
        TokenScope scope = findScope(presented);
        if (scope != null && scope.includesScope(requiredScope)) {
            return;
        }
        // A command uses a new first line at once, before the periodic reload has seen it.
        if (reloadLimiter.tryAcquire()) {
            reloadTokens();
        }
        scope = findScope(presented);
        if (scope == null) {
            throw new TuvaluException(ErrorCode.UNAUTHENTICATED, "authorization: not this cluster's API token");
        }
        if (!scope.includesScope(requiredScope)) {
            throw new TuvaluException(
                    ErrorCode.PERMISSION_DENIED,
                    "authorization: the API token has the scope %s, and this call needs %s"
                            .formatted(EnumNames.formatName(scope), EnumNames.formatName(requiredScope)));
        }
    }

    private @Nullable TokenScope findScope(byte[] presented) {
        TokenScope scope = null;
        for (Map.Entry<String, TokenScope> entry : scopesByToken.entrySet()) {
            // The comparison time depends only on the length of its first argument.
            if (MessageDigest.isEqual(presented, entry.getKey().getBytes(UTF_8))) {
                scope = entry.getValue();
            }
        }
        return scope;
    }

    private void revokeUnlisted(Map<String, TokenScope> listedScopes) {
        Map<String, TokenScope> remaining = new HashMap<>(scopesByToken);
        remaining.keySet().retainAll(listedScopes.keySet());
        listedScopes.forEach((token, listedScope) ->
                remaining.computeIfPresent(token, (_, scope) -> Comparators.min(scope, listedScope)));
        scopesByToken = remaining;
    }
}
