package dev.tuvalu.testkit;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;

/** An {@code UNAVAILABLE} failure without a stack trace, which would only show the scheduler and slow down the run. */
final class SimulatedFailure extends TuvaluException {
    private static final long serialVersionUID = 1;

    SimulatedFailure(String message) {
        super(ErrorCode.UNAVAILABLE, message);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
