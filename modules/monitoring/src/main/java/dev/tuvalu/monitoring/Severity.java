package dev.tuvalu.monitoring;

/** A verdict on the cluster, or the weight of one reason, in ascending order. */
public enum Severity {
    HEALTHY,
    /** A permanent limit of the layout that the operator has chosen. It is never the verdict. */
    NOTICE,
    /** Needs an operator, but the cluster ingests, trains and scores. */
    DEGRADED,
    /** Some requests fail or are not trained, or the next failure would not be repaired. */
    CRITICAL
}
