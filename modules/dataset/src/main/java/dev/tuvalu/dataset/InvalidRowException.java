package dev.tuvalu.dataset;

import java.io.IOException;

/** An error that concerns one row only, so that the reader can continue with the next. */
public final class InvalidRowException extends IOException {
    private static final long serialVersionUID = 1;

    public InvalidRowException(String message) {
        super(message);
    }

    /** Omits the stack trace, because millions of rows may be skipped. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
