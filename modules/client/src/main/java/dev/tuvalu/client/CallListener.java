package dev.tuvalu.client;

import dev.tuvalu.api.ErrorCode;

/** Observes the attempts that a call's result hides. Its methods run on the client's threads, and must not block. */
public interface CallListener {
    CallListener NONE = new CallListener() {};

    /** Runs when an attempt starts while an earlier one of the same call is pendingEndpoints. */
    default void recordHedge() {}

    /** Runs for each failed attempt, whether or not the call is then retried. */
    default void recordFailedAttempt(ErrorCode code) {}
}
