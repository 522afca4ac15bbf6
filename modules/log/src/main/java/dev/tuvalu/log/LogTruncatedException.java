package dev.tuvalu.log;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;

/** The requested offset precedes the first entry that a log or an {@link EntryWindow} retains. */
public final class LogTruncatedException extends TuvaluException {
    private static final long serialVersionUID = 1;

    private final long startOffset;

    public LogTruncatedException(String source, long fromOffset, long startOffset) {
        super(
                ErrorCode.UNAVAILABLE,
                "%s is truncated: fromOffset=%d, startOffset=%d".formatted(source, fromOffset, startOffset));
        this.startOffset = startOffset;
    }

    public long getStartOffset() {
        return startOffset;
    }
}
