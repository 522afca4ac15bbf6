package dev.tuvalu.request;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;

/** Refuses a request for a name that a later schema may have as a feature or an objective. */
public final class UnknownNameException extends TuvaluException {
    private static final long serialVersionUID = 1;

    UnknownNameException(String fieldName, String problem) {
        super(ErrorCode.INVALID_ARGUMENT, fieldName + ": " + problem);
    }
}
