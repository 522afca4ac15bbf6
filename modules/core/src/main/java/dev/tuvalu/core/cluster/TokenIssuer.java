package dev.tuvalu.core.cluster;

import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.Token;
import java.util.Optional;

/**
 * Tags the tokens that a cluster returns, and recognizes those of other clusters, whose offsets refer to other logs.
 *
 * @param hasUntaggedTokens whether an earlier release created the cluster, and so has issued tokens without a tag
 */
public record TokenIssuer(long clusterTag, boolean hasUntaggedTokens, int partitionCount) {
    public static TokenIssuer create(String clusterId, boolean hasUntaggedTokens, int partitionCount) {
        return new TokenIssuer(StringIds.hashId(clusterId) >>> 1 | 1, hasUntaggedTokens, partitionCount);
    }

    public String encodeToken(Token token) {
        return token.withClusterTag(clusterTag).encode();
    }

    /** Returns no value for a token of another cluster. Throws {@code INVALID_ARGUMENT} for a malformed one. */
    public Optional<Token> parseToken(String text, String fieldName) {
        Token token = Token.parse(text, fieldName);
        boolean isOwn = token.getClusterTag() == Token.NO_CLUSTER_TAG
                ? hasUntaggedTokens || token.isEmpty()
                : token.getClusterTag() == clusterTag;
        if (!isOwn) {
            return Optional.empty();
        }
        token.validatePartitions(partitionCount, fieldName);
        return Optional.of(token);
    }

    /** Throws {@code INVALID_ARGUMENT} for a malformed token, or one of another cluster. */
    public Token parseOwnToken(String text, String fieldName) {
        return parseToken(text, fieldName)
                .orElseThrow(() -> ErrorMessages.createInvalidArgument(fieldName, "the token is of another cluster"));
    }
}
