package dev.tuvalu.api;

import org.jspecify.annotations.Nullable;

/** An operational failure with a code that callers can act on. */
public class TuvaluException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public TuvaluException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public TuvaluException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }
}
