package dev.tuvalu.api;

import java.util.regex.Pattern;

/** Builds the errors that refuse a request, in the form "field: problem". */
public final class ErrorMessages {
    private static final int MAX_QUOTED_LENGTH = 64;
    private static final Pattern UNKNOWN_ACTION_MESSAGE =
            Pattern.compile("(events\\[\\d+]\\.action|action_names\\[\\d+]): \".*\" is not one of ");

    private static final String LAGGING_COPY_MESSAGE = "does not reflect min_token and min_version yet";

    private ErrorMessages() {}

    public static TuvaluException createInvalidArgument(String fieldName, String problem) {
        return new TuvaluException(ErrorCode.INVALID_ARGUMENT, fieldName + ": " + problem);
    }

    public static TuvaluException createTooLarge(String fieldName, String problem) {
        return new TuvaluException(ErrorCode.TOO_LARGE, fieldName + ": " + problem);
    }

    public static TuvaluException createRequestTooLarge(long sizeBytes, int maxBytes) {
        return createTooLarge("request", "%d bytes exceed the limit of %d".formatted(sizeBytes, maxBytes));
    }

    public static TuvaluException createActionIndexError(int eventIndex, int nameIndex, int nameCount) {
        return createInvalidArgument(
                "events[" + eventIndex + "].action",
                "%d is not an index into the %d action_names".formatted(nameIndex, nameCount));
    }

    /** Returns whether a node has refused a batch for an action that it does not have. */
    public static boolean isUnknownActionError(TuvaluException error) {
        return error.getCode() == ErrorCode.INVALID_ARGUMENT
                && UNKNOWN_ACTION_MESSAGE
                        .matcher(String.valueOf(error.getMessage()))
                        .find();
    }

    /** Callers recognize this error by its message, which must not change. */
    public static TuvaluException createLaggingCopyError(int shard, String nodeName) {
        return new TuvaluException(
                ErrorCode.UNAVAILABLE,
                "The copy of shard %d on %s %s".formatted(shard, nodeName, LAGGING_COPY_MESSAGE));
    }

    public static boolean isLaggingCopyError(TuvaluException error) {
        return error.getCode() == ErrorCode.UNAVAILABLE
                && String.valueOf(error.getMessage()).contains(LAGGING_COPY_MESSAGE);
    }

    /** Quotes a caller's value, truncated so that the error stays small and on one line. */
    public static String quoteValue(String value) {
        return '"' + truncateValue(value).replace("\r", "\\r").replace("\n", "\\n") + '"';
    }

    public static String truncateValue(String value) {
        return value.length() <= MAX_QUOTED_LENGTH ? value : value.substring(0, MAX_QUOTED_LENGTH) + "...";
    }
}
