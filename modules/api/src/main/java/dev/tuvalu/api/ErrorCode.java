package dev.tuvalu.api;

/** The cause of a failed call, on the public interface and between nodes. */
public enum ErrorCode {
    /** The request is malformed; nothing was saved. */
    INVALID_ARGUMENT,
    /** The credentials are missing or wrong. */
    UNAUTHENTICATED,
    /** The call is outside the scope of the API token. */
    PERMISSION_DENIED,
    /** The request exceeds a stated limit; nothing was saved. */
    TOO_LARGE,
    /** A bounded queue is full; retry after a delay. */
    OVERLOADED,
    /** No copy of a required shard is provably fresh. */
    STALE,
    /** A dependency is unreachable or the call timed out; the outcome is unknown and a retry is safe. */
    UNAVAILABLE,
    /** An unexpected failure. */
    INTERNAL,
    /** The request may repeat one whose outcome a loss of data has made unknown; a retry is refused too. */
    DATA_LOSS
}
