package dev.tuvalu.model.skip;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.table.skip.SwipeEntry;
import java.time.Duration;

/** The <i>user</i> and the <i>category</i> of the reaction to skips: the first responsive feature of each side. Immutable. */
public final class SkipFeatures {
    private final int userFeature;
    private final int userTable;
    private final int categoryFeature;
    private final Duration userTtl;

    /** Keeps the tags of another category feature from matching. Unlike a feature's ID, its name is equal after a restore. */
    private final int categorySeed;

    public SkipFeatures(Schema schema, ModelSettings settings) {
        categoryFeature = settings.findResponsiveFeature(schema, Schema.Side.CANDIDATE);
        userFeature = categoryFeature < 0 ? -1 : settings.findResponsiveFeature(schema, Schema.Side.REQUEST);
        userTable = userFeature < 0 ? -1 : schema.getFeature(userFeature).table();
        userTtl =
                userFeature < 0 ? Duration.ZERO : schema.getFeature(userFeature).ttl();
        categorySeed =
                userFeature < 0 ? 0 : schema.getFeature(categoryFeature).name().hashCode();
    }

    /** {@code table} is the feature of a row's key, which the user's feature may share. */
    public boolean isUserTable(int table) {
        return table == userTable;
    }

    /** Returns zero if there is no reaction. */
    public Duration getUserTtl() {
        return userTtl;
    }

    /** Returns the index of the user's key, or -1 unless there is a reaction and {@code event} has exactly one user. */
    public int findUser(RowIndexes rowIndexes, int event) {
        return userFeature < 0 ? -1 : rowIndexes.findOnlyRow(userFeature, event);
    }

    /** Returns the offset in {@code rowIndexes} of an event's first category. Its categories end at the next event's start. */
    int getCategoryStart(RowIndexes rowIndexes, int event) {
        return rowIndexes.getStart(categoryFeature, event);
    }

    /** {@code user} and {@code category} are indexes into {@code keys}. */
    long computeTag(KeyBatch keys, int user, int category) {
        return SwipeEntry.computeTag(KeyBatch.hashKey(categorySeed, keys.getId(user)), keys.getId(category));
    }
}
