package dev.tuvalu.core.runtime;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Spreads long-lived work over event loops. */
public final class LoopBalancer {
    private LoopBalancer() {}

    /** Returns the first of {@code loops} that occurs least often in {@code usedLoops}. */
    public static EventLoop selectLoop(List<EventLoop> loops, List<EventLoop> usedLoops) {
        return Collections.min(loops, Comparator.comparingInt(loop -> Collections.frequency(usedLoops, loop)));
    }
}
