package dev.tuvalu.serving;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import com.typesafe.config.Config;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * What {@code serving.scorers} and {@code serving.active_rows} mean for one replica. Constant while its process runs.
 *
 * @param activeRowLimit the number of rows per segment that the replica stores of each shard that it follows
 */
public record ScorerSettings(boolean isScorer, int activeRowLimit) {
    /** Below the level at which a node discards a loading copy. */
    private static final int MEMORY_PERCENT = 95;

    public static ScorerSettings fromContext(NodeContext context) {
        Config config = context.config();
        long activeRows = readActiveRows(config);
        if (!readScorerPattern(config).matcher(context.name()).matches()) {
            return new ScorerSettings(false, ShardTable.ALL_ROWS);
        }
        var table = TableSettings.fromConfig(config);
        int shardCount = context.schema().shardCount();
        long shardBytes = table.maxMemoryBytes() == 0
                ? Long.MAX_VALUE
                : table.maxMemoryBytes() / 100 * MEMORY_PERCENT / shardCount;
        int fittingRows = table.createLayout(context.schema(), false).computeSegmentCapacity(shardBytes);
        return new ScorerSettings(true, (int)
                Math.min(fittingRows, Math.ceilDiv(activeRows, (long) shardCount * table.segmentCount())));
    }

    public Member describeMember(Member member) {
        return isScorer
                ? member.toBuilder()
                        .setScorer(true)
                        .setActiveRowLimit(activeRowLimit)
                        .build()
                : member;
    }

    private static Pattern readScorerPattern(Config config) {
        try {
            return Pattern.compile(config.getString("serving.scorers"));
        } catch (PatternSyntaxException error) {
            throw new IllegalArgumentException(
                    "serving.scorers is \"%s\"; expected a regular expression (%s)"
                            .formatted(error.getPattern(), error.getDescription()),
                    error);
        }
    }

    private static long readActiveRows(Config config) {
        String text = config.getString("serving.active_rows");
        long activeRows = text.equals("auto") ? Long.MAX_VALUE : Objects.requireNonNullElse(Longs.tryParse(text), -1L);
        checkArgument(activeRows >= 0, "serving.active_rows is %s; expected auto, or 0 or more", text);
        return activeRows;
    }
}
