package dev.tuvalu.model.skip;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.model.TestModel;
import dev.tuvalu.model.row.RowIndexes;
import java.util.Arrays;

public final class TestReactions {
    private TestReactions() {}

    /** {@code demotedRows} has the indexes of the demoted categories' keys, the most recently skipped one first. */
    public static SkipReaction createReaction(
            TestModel model, KeyBatch keys, RowIndexes rowIndexes, int... demotedRows) {
        var features = new SkipFeatures(model.schema(), model.settings());
        int user = features.findUser(rowIndexes, 0);
        return new SkipReaction(
                features,
                keys,
                rowIndexes,
                user,
                Arrays.stream(demotedRows)
                        .mapToLong(row -> features.computeTag(keys, user, row))
                        .toArray());
    }
}
