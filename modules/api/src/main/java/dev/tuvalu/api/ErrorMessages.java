package dev.tuvalu.api;

/** Builds the errors that refuse a request, in the form "field: problem". */
public final class ErrorMessages {
    private static final int MAX_QUOTED_LENGTH = 64;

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

    /** Quotes a caller's value, truncated so that the error stays small and on one line. */
    public static String quoteValue(String value) {
        return '"' + truncateValue(value).replace("\r", "\\r").replace("\n", "\\n") + '"';
    }

    public static String truncateValue(String value) {
        return value.length() <= MAX_QUOTED_LENGTH ? value : value.substring(0, MAX_QUOTED_LENGTH) + "...";
    }
}
