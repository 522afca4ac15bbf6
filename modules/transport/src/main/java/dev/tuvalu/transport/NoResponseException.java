package dev.tuvalu.transport;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;

/** A call that has timed out or lost its connection, and so says nothing about the state of the called node. */
public final class NoResponseException extends TuvaluException {
    private static final long serialVersionUID = 1;

    public NoResponseException(String message) {
        super(ErrorCode.UNAVAILABLE, message);
    }
}
