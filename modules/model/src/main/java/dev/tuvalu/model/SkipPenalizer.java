package dev.tuvalu.model;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.row.RowIndexes;

/** Applies the users' {@link SkipPenalties} to scores. An instance is not thread-safe. */
public final class SkipPenalizer {
    /** Keeps the odds finite for a score that has been rounded to 1. */
    private static final double MIN_COMPLEMENT = 0x1p-25;

    private final int userFeature;
    private final int categoryFeature;
    private final boolean isEnabled;
    private final SkipPenalties penalties;

    public SkipPenalizer(Schema schema, ModelSettings settings) {
        userFeature = settings.findResponsiveFeature(schema, Schema.Side.REQUEST);
        categoryFeature = settings.findResponsiveFeature(schema, Schema.Side.CANDIDATE);
        isEnabled = SkipRuns.findUserTable(schema, settings) >= 0;
        penalties = new SkipPenalties(schema.dimension());
    }

    /** Reads the penalties of the user of {@code event}, and returns whether there are any. {@code rows} must not be quantized. */
    public boolean readPenalties(RowBatch rows, RowIndexes rowIndexes, int event) {
        int user = isEnabled ? rowIndexes.findOnlyRow(userFeature, event) : -1;
        penalties.clear();
        if (user >= 0) {
            penalties.decodeRow(rows.getWeights(), user * rows.getRowLength());
        }
        return penalties.getSize() > 0;
    }

    /** Returns the mean penalty of the categories of {@code event} for the user of the latest {@link #readPenalties}, which has some. */
    public float findPenalty(DenseNetwork network, KeyBatch keys, RowIndexes rowIndexes, int event) {
        int start = rowIndexes.getStart(categoryFeature, event);
        int end = rowIndexes.getStart(categoryFeature, event + 1);
        float sum = 0;
        for (int index = start; index < end; index++) {
            sum += penalties.getPenalty(
                    SkipRecords.hashCategory(network, keys, rowIndexes.getIndexes()[index]));
        }
        return sum / Math.max(1, end - start);
    }

    /** Subtracts {@code penalty} from the logit of {@code scores[objective][event]} for each objective. */
    public static void applyPenalty(float[][] scores, int event, float penalty) {
        for (int objective = 0; penalty > 0 && objective < scores.length; objective++) {
            float score = scores[objective][event];
            double scaled = score * StrictMath.exp(-penalty);
            scores[objective][event] = (float) (scaled / (scaled + Math.max(1.0 - score, MIN_COMPLEMENT)));
        }
    }
}
