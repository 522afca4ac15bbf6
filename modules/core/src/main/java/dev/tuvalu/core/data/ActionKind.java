package dev.tuvalu.core.data;

import com.google.common.collect.ImmutableSet;
import java.util.List;

/** What {@link SwipeKind} needs to know of an event's action beyond its labels. */
public enum ActionKind {
    /** The event has labels in place of an action. */
    NONE(0),
    /** An action whose positive label shows interest in the candidate. */
    FEEDBACK(1),
    /** Any other action, such as the {@code view} that precedes a skip. */
    NEUTRAL(2);

    static final String VIEW = "view";

    static final ImmutableSet<String> FEEDBACK_ACTIONS = ImmutableSet.of("finish", "like", "share");

    private final byte code;

    ActionKind(int code) {
        this.code = (byte) code;
    }

    public static ActionKind fromAction(String action, List<String> objectives) {
        return FEEDBACK_ACTIONS.contains(action) || (objectives.contains(action) && !action.equals(VIEW))
                ? FEEDBACK
                : NEUTRAL;
    }

    static ActionKind fromCode(byte code) {
        return code == NONE.code ? NONE : code == FEEDBACK.code ? FEEDBACK : NEUTRAL;
    }

    /** Returns the byte that an event log stores. */
    public byte getCode() {
        return code;
    }
}
