package dev.tuvalu.client;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.Objects;

/** The failure of a batch of an {@link EventSender}, with the code and the message of its cause. */
public final class FailedBatchException extends TuvaluException {
    private static final long serialVersionUID = 1;

    private final SendEventsRequest request;

    FailedBatchException(SendEventsRequest request, Throwable cause) {
        super(
                cause instanceof TuvaluException error ? error.getCode() : ErrorCode.INTERNAL,
                Objects.requireNonNullElse(cause.getMessage(), cause.toString()),
                cause);
        this.request = request;
    }

    /**
     * Returns the whole batch, which may have been saved. Within the cluster's retry horizon, its events are trained
     * once however often it is passed to {@link TuvaluClient#sendEvents(SendEventsRequest)}.
     */
    public SendEventsRequest getRequest() {
        return request;
    }
}
