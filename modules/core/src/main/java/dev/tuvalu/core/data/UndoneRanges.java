package dev.tuvalu.core.data;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.UndoneRange;
import java.util.List;

/** Functions on the ranges of the event logs that restores have undone. */
public final class UndoneRanges {
    public static final int MIN_CLUSTER_VERSION = 2;

    /** Every step stores the ranges, so those before the latest one are merged. */
    public static final int MAX_COUNT = 2;

    private UndoneRanges() {}

    /** Returns whether the last entry that {@code token} covers in some partition is in one of {@code ranges}. */
    public static boolean containsToken(List<UndoneRange> ranges, Token token) {
        if (ranges.isEmpty() || token.isEmpty()) {
            return false;
        }
        for (UndoneRange range : ranges) {
            for (int partition = 0; partition < range.getEndOffsetsCount(); partition++) {
                long offset = token.getOffset(partition);
                if (offset > range.getStartOffsets(partition) && offset <= range.getEndOffsets(partition)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns up to {@link #MAX_COUNT} ranges that cover {@code earlierRanges} and {@code latestRange}. */
    public static List<UndoneRange> appendRange(List<UndoneRange> earlierRanges, UndoneRange latestRange) {
        return earlierRanges.stream()
                .reduce(UndoneRanges::mergeRanges)
                .map(merged -> List.of(merged, latestRange))
                .orElse(List.of(latestRange));
    }

    private static UndoneRange mergeRanges(UndoneRange first, UndoneRange second) {
        var merged = UndoneRange.newBuilder();
        for (int partition = 0; partition < first.getEndOffsetsCount(); partition++) {
            merged.addStartOffsets(Math.min(first.getStartOffsets(partition), second.getStartOffsets(partition)))
                    .addEndOffsets(Math.max(first.getEndOffsets(partition), second.getEndOffsets(partition)));
        }
        return merged.build();
    }
}
