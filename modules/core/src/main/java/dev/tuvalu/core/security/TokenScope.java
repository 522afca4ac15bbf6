package dev.tuvalu.core.security;

/** What an API token permits. Each scope includes the preceding ones. */
public enum TokenScope {
    /** Scores, rows and the status. */
    READ,
    /** Events and barriers. */
    WRITE,
    ADMIN;

    public boolean includesScope(TokenScope other) {
        return compareTo(other) >= 0;
    }
}
