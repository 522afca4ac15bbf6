package dev.tuvalu.core.data;

/** The part of an event in the reaction to skips. A <i>swipe</i> is an event that is not late, and has an action or a label of the first objective. */
public enum SwipeKind {
    NO_SWIPE,
    SKIP,
    /** A swipe that ends the reaction to its category, such as a like or a finish. */
    APPROVAL,
    OTHER_SWIPE,
    /** A late event with an approval's label. It cancels skips as an approval does, but is no swipe. */
    LATE_APPROVAL
}
