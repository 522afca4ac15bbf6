package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.table.codec.UpdateEncoding;

/** The {@code table} configuration section. A limit of 0 means unlimited. */
public record TableSettings(int segmentCount, long maxRows, long maxMemoryBytes, UpdateEncoding updateEncoding) {
    public TableSettings {
        TableLayout.checkSegmentCount(segmentCount);
        checkArgument(maxRows >= 0, "table.max_rows is %s; expected 0 or more", maxRows);
        checkArgument(maxMemoryBytes >= 0, "table.max_memory is %s; expected 0 or more", maxMemoryBytes);
    }

    public static TableSettings fromConfig(Config config) {
        String encodingName = config.getString("table.update_encoding");
        UpdateEncoding encoding = switch (encodingName) {
            // INT2 keeps only a row's last bias precise. The others would share the scale of the embedding, and
            // oscillate.
            case "int2" -> config.getList("model.objectives").size() > 1 ? UpdateEncoding.INT4 : UpdateEncoding.INT2;
            case "int4" -> UpdateEncoding.INT4;
            case "int8" -> UpdateEncoding.INT8;
            case "absolute" -> UpdateEncoding.ABSOLUTE;
            default ->
                throw new IllegalArgumentException(
                        "table.update_encoding is \"%s\"; expected int2, int4, int8 or absolute"
                                .formatted(encodingName));
        };
        return new TableSettings(
                config.getInt("table.segments"),
                config.getLong("table.max_rows"),
                config.getBytes("table.max_memory"),
                encoding);
    }

    /** Returns one shard's part of {@code table.max_rows}, or {@code Long.MAX_VALUE} without that limit. */
    public long getMaxShardRows(int shardCount) {
        return maxRows == 0 ? Long.MAX_VALUE : Math.ceilDiv(maxRows, shardCount);
    }

    /**
     * Returns the layout of this node's tables. Large pages are faster to address, so they are as large as is safe if the node holds
     * every shard in half of its memory. The other half covers summaries, and owners that compact for a smaller node's pages.
     */
    public TableLayout createLayout(Schema schema, boolean hasOptimizerState) {
        var layout =
                new TableLayout(schema.getTableDimension(), schema.getFeatureCount(), segmentCount, hasOptimizerState);
        return maxMemoryBytes == 0 ? layout : layout.withPagesFor(maxMemoryBytes / 2 / schema.shardCount());
    }
}
