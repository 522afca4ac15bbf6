package dev.tuvalu.api;

import java.util.Optional;

/** The size limits of the public interface. A schema with wide rows has lower counts, which the topology lists. */
public final class Limits {
    public static final int MAX_EVENTS = 50_000;
    public static final int MAX_CANDIDATES = 10_000;
    public static final int MAX_ROW_IDS = 50_000;
    public static final int MAX_BATCH_ID_LENGTH = 256;
    public static final int MAX_SOURCE_NAME_LENGTH = 512;
    public static final int MAX_SOURCE_STATE_BYTES = 1 << 20;
    public static final int MAX_UPDATED_SOURCES = 1000;

    /**
     * Keeps the header of a partition's checkpoint, which is one chunk, near 300 KB with the names of Kafka's sources. It applies once to
     * the sources of replays, which accumulate, and once to all others.
     */
    public static final int MAX_PARTITION_SOURCES = 4096;

    /** Bounds the same header. A batch that starts below it may exceed it, so no batch is too large to be admitted. */
    public static final long MAX_PARTITION_SOURCE_BYTES = 8 << 20;

    /** One action is one byte of a batch. */
    public static final int MAX_ACTION_NAMES = 256;

    /** The labels of an event are one byte of the event log. */
    public static final int MAX_OBJECTIVES = 8;

    public static final int MAX_STRING_ID_BYTES = 256;
    public static final int MAX_WEIGHT = 1_000_000;
    public static final String WEIGHT_RANGE = "a number above 0 and at most " + MAX_WEIGHT;

    /** The terms of all explanations of one response. */
    public static final int MAX_EXPLAINED_TERMS = 250_000;

    /** Applies to an HTTP body and to a gRPC message. */
    public static final int MAX_REQUEST_BYTES = 32 << 20;

    /** The dense network and its optimizer state. They share one log entry of 60 MiB with the other fields of a step. */
    public static final int MAX_DENSE_MODEL_BYTES = (60 << 20) - (16 << 10);

    /** Replaces {@link #MAX_REQUEST_BYTES} for SendOperation, which may have a whole dense model. The entry adds a barrier. */
    public static final int MAX_OPERATION_REQUEST_BYTES = MAX_DENSE_MODEL_BYTES + (4 << 10);

    /** Keeps the step of one row operation well within a ledger entry. */
    public static final int MAX_OPERATION_BYTES = 4 << 20;

    public static final int MAX_WAIT_MILLIS = 60_000;

    /** The wait of a request that has a min_token and no max_wait_ms. */
    public static final int DEFAULT_WAIT_MILLIS = 40;

    /** The requests of one ScoreBatch call. */
    public static final int MAX_BATCHED_REQUESTS = 64;

    /** The number of calls that one ScoreBatch call counts as in the bounds of a connection's queue, in the client and in the server. */
    public static final int SCORE_BATCH_WEIGHT = 3;

    private Limits() {}

    /** {@code isAmount} states whether the label's objective has a {@code max_value}. */
    public static boolean isValidLabel(float label, boolean isAmount) {
        return label >= 0 && label <= (isAmount ? Float.MAX_VALUE : 1);
    }

    public static String describeLabelRange(String objective, boolean isAmount) {
        return isAmount
                ? "a finite amount of at least 0"
                : "false, true or a number from 0 to 1, because objectives.%s.max_value is not set"
                        .formatted(objective);
    }

    public static boolean isValidWeight(float weight) {
        return weight > 0 && weight <= MAX_WEIGHT;
    }

    /**
     * Checks the product of an event's valid {@code weight} and an objective's valid {@code factor}, rounded to a float as in training. The
     * result completes a sentence about the factor.
     */
    public static Optional<String> findWeightProductProblem(float weight, float factor) {
        return isValidWeight(weight * factor)
                ? Optional.empty()
                : Optional.of("times the weight %s is %s as a 32-bit float; expected %s"
                        .formatted(weight, weight * factor, WEIGHT_RANGE));
    }
}
