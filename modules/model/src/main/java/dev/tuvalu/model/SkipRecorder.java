package dev.tuvalu.model;

import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.model.row.RowOptimizer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * The worker's side of {@link SkipRuns}: writes a record of each event for the shard of its user.
 *
 * <p>The <i>user</i> and the <i>category</i> are the first responsive feature of each side. A <i>skip</i> is an event
 * with a negative label for the first objective and no positive label.
 */
public final class SkipRecorder {
    private final int userFeature;
    private final int categoryFeature;
    private final boolean isEnabled;
    private final int objectiveCount;
    private final CategoryLinearizer linearizer;
    private final KeyBatch keys;
    private final RowIndexes rowIndexes;
    private final RowBatch rows;
    private final RowOptimizer optimizer;
    private final SkipRecords[] recordsByShard;
    private final SkipRecords categories = new SkipRecords();
    private final short[] categoryRow;
    private final float[] jacobian = new float[SkipRecords.JACOBIAN_LENGTH];

    /** By row, an index into {@code categories} or -1. */
    private int[] categoryIndexes = new int[0];

    /** Each {@link #recordEvents} reads the current contents of {@code keys}, {@code rowIndexes} and {@code rows}. */
    public SkipRecorder(Schema schema, ModelSettings settings, KeyBatch keys, RowIndexes rowIndexes, RowBatch rows) {
        userFeature = settings.findResponsiveFeature(schema, Schema.Side.REQUEST);
        categoryFeature = settings.findResponsiveFeature(schema, Schema.Side.CANDIDATE);
        isEnabled = SkipRuns.findUserTable(schema, settings) >= 0;
        objectiveCount = schema.getObjectiveCount();
        linearizer = new CategoryLinearizer(schema, settings);
        this.keys = keys;
        this.rowIndexes = rowIndexes;
        this.rows = rows;
        optimizer = new RowOptimizer(schema, settings);
        recordsByShard = new SkipRecords[schema.shardCount()];
        Arrays.setAll(recordsByShard, _ -> new SkipRecords());
        categoryRow = new short[rows.getRowLength()];
    }

    /** Replaces the records by those of a batch. {@code shardStarts} gives the index of a shard's first key. */
    public void recordEvents(DenseNetwork network, EventLabels labels, IntUnaryOperator shardStarts) {
        if (!isEnabled) {
            return;
        }
        for (SkipRecords records : recordsByShard) {
            records.clear();
        }
        categories.clear();
        optimizer.setEmbeddingSeeds(network.getEmbeddingSeeds());
        if (keys.getSize() > categoryIndexes.length) {
            categoryIndexes = new int[2 * keys.getSize()];
        }
        Arrays.fill(categoryIndexes, 0, keys.getSize(), -1);
        for (int event = 0; event < labels.getSize(); event++) {
            int user = rowIndexes.findOnlyRow(userFeature, event);
            int category = rowIndexes.findOnlyRow(categoryFeature, event);
            if (user >= 0 && category >= 0) {
                if (categoryIndexes[category] < 0) {
                    categoryIndexes[category] = addCategory(network, category);
                }
                int shard = keys.getShard(user, recordsByShard.length);
                recordsByShard[shard].addEvent(
                        user - shardStarts.applyAsInt(shard),
                        isSkip(labels, event),
                        categories,
                        categoryIndexes[category]);
            }
        }
    }

    /** Returns a shard's records, whose rows are indexes into that shard's keys. */
    public SkipRecords getRecords(int shard) {
        return recordsByShard[shard];
    }

    private boolean isSkip(EventLabels labels, int event) {
        int positiveCount = 0;
        for (int objective = 0; objective != objectiveCount; objective++) {
            positiveCount += labels.getLabel(event, objective);
        }
        return labels.hasLabel(event, 0) && positiveCount == 0;
    }

    private int addCategory(DenseNetwork network, int row) {
        if (rows.getPresence()[row]) {
            System.arraycopy(rows.getWeights(), row * categoryRow.length, categoryRow, 0, categoryRow.length);
        } else {
            optimizer.initializeRow(keys.getFeature(row), keys.getId(row), categoryRow, 0);
        }
        float bias = linearizer.linearizeLogit(network, userFeature, categoryFeature, categoryRow, jacobian);
        return categories.addCategory(SkipRecords.hashCategory(network, keys, row), bias, jacobian);
    }
}
