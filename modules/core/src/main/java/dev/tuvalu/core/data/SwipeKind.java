package dev.tuvalu.core.data;

/** The part of an event in the reaction to skips. A <i>swipe</i> is an event that is not late, and has an action or a label of the first objective. */
public enum SwipeKind {
    NO_SWIPE,
    /** No swipe, but a late event with the labels of an {@link #APPROVAL}. It cancels its category's skips up to its own swipe. */
    LATE_APPROVAL,
    SKIP,
    /** A swipe that ends the reaction to its category and cancels its earlier skips, such as a like or a finish. */
    APPROVAL,
    /** Ends the reaction, but cancels no skip: its positive label is of an objective that may mean dislike, such as {@code hate}. */
    WEAK_APPROVAL,
    OTHER_SWIPE
}
