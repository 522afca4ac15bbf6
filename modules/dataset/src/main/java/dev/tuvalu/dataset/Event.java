package dev.tuvalu.dataset;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.Schema;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One row of the input that is valid, except perhaps for its action. Its encoding is private to the temporary files of one process. */
public final class Event {
    private static final int OVERHEAD_BYTES = 120;

    // The low bits of an encoded event's header, above which is the length of idCounts.
    private static final int HAS_WEIGHT = 1;
    private static final int HAS_SKIP = 2;
    private static final int HAS_DETAILS = 4;
    private static final int FLAG_COUNT = 3;

    /**
     * The labels of an event. In a mask, bit {@code i} stands for objective {@code i}.
     *
     * @param actionIndex an index into {@link EventSchema#getActionNames}, {@link #NO_ACTION} or {@link #UNKNOWN_ACTION}
     * @param actionHash identifies the action as the row states it, whichever actions the schema has; 0 without an action
     * @param positiveMask the objectives whose label is above 0
     * @param skip null if the row has no skip flag
     */
    public record Outcome(
            int actionIndex,
            int actionHash,
            int positiveMask,
            int omittedMask,
            float weight,
            @Nullable Boolean skip,
            OutcomeDetails details) {
        /** The row has labels instead. */
        public static final int NO_ACTION = -1;

        /** The schema lacks the row's action. */
        public static final int UNKNOWN_ACTION = -2;

        public Outcome(int actionIndex, int actionHash, int positiveMask, int omittedMask, float weight) {
            this(actionIndex, actionHash, positiveMask, omittedMask, weight, null, OutcomeDetails.NONE);
        }

        public boolean hasAction() {
            return actionIndex != NO_ACTION;
        }

        public boolean hasUnknownAction() {
            return actionIndex == UNKNOWN_ACTION;
        }

        public boolean hasLabel(int objective) {
            return (omittedMask >> objective & 1) == 0;
        }

        public boolean isPositive(int objective) {
            return (positiveMask >> objective & 1) == 1;
        }

        /** Returns the label in its objective's unit. Requires {@link #hasLabel}. */
        public float getLabel(int objective) {
            return details.labels().isEmpty()
                    ? positiveMask >> objective & 1
                    : (float) details.labels().get(objective);
        }

        /** Adds everything but the masks, the weight and the action to an event of {@code target}. */
        private void completeEvent(Schema schema, EventLabels target, int event) {
            for (int objective = 0; objective < schema.getObjectiveCount(); objective++) {
                if (hasLabel(objective) && (!details.labels().isEmpty() || schema.isAmount(objective))) {
                    target.setLabel(
                            event,
                            objective,
                            EventLabels.normalizeLabel(getLabel(objective), schema.getMaxValue(objective)));
                }
            }
            for (int objective = 0; objective < details.weights().length(); objective++) {
                target.setWeightFactor(
                        event, objective, (float) details.weights().get(objective));
            }
            if (skip != null) {
                target.setSkipFlag(event, skip);
            }
            if (details.late()) {
                target.markAsLate(event);
            }
        }
    }

    private final long rowNumber;
    private final EventTimestamp timestamp;
    private final long[] ids;

    /** The number of IDs of each feature; null if each has one. */
    private final int @Nullable [] idCounts;

    private final Outcome outcome;

    public Event(long rowNumber, EventTimestamp timestamp, long[] ids, int @Nullable [] idCounts, Outcome outcome) {
        this.rowNumber = rowNumber;
        this.timestamp = timestamp;
        this.ids = ids;
        this.idCounts = idCounts;
        this.outcome = outcome;
    }

    /** Returns the position among the data rows of all files, from 1. Skipped invalid rows count. */
    public long getRowNumber() {
        return rowNumber;
    }

    /** Returns the IDs, feature by feature, with each number as its {@code NumericValues}. The caller must not modify the array. */
    public long[] getIds() {
        return ids;
    }

    public int getIdCount(int feature) {
        return idCounts == null ? 1 : idCounts[feature];
    }

    /** Returns the index in {@link #getIds} at which the feature's IDs start. */
    public int getIdStart(int feature) {
        int index = 0;
        for (int earlierFeature = 0; earlierFeature < feature; earlierFeature++) {
            index += getIdCount(earlierFeature);
        }
        return index;
    }

    public Outcome getOutcome() {
        return outcome;
    }

    /** {@code schema} is that of {@code batch}. */
    public void addToBatch(Schema schema, EventBatch batch) {
        for (int feature = 0, index = 0; index < ids.length; feature++) {
            for (int end = index + getIdCount(feature); index < end; index++) {
                batch.addId(feature, ids[index]);
            }
        }
        batch.finishEvent(outcome.positiveMask, outcome.omittedMask, outcome.weight);
        outcome.completeEvent(schema, batch.getEventLabels(), batch.getSize() - 1);
    }

    public EventTimestamp getTimestamp() {
        return timestamp;
    }

    public boolean hasTimestamp() {
        return !timestamp.equals(EventTimestamp.NONE);
    }

    public int estimateHeapBytes() {
        return OVERHEAD_BYTES
                + outcome.details.estimateHeapBytes()
                + Long.BYTES * ids.length
                + (idCounts == null ? 0 : Integer.BYTES * idCounts.length);
    }

    public void writeEvent(CodedOutputStream output) throws IOException {
        output.writeUInt64NoTag(rowNumber);
        timestamp.writeTimestamp(output);
        output.writeUInt32NoTag(ids.length);
        for (long id : ids) {
            output.writeUInt64NoTag(id);
        }
        // The defaults, which most inputs have, take one byte.
        output.writeUInt32NoTag((idCounts == null ? 0 : idCounts.length << FLAG_COUNT)
                | (outcome.weight == 1 ? 0 : HAS_WEIGHT)
                | (outcome.skip == null ? 0 : HAS_SKIP)
                | (outcome.details.isEmpty() ? 0 : HAS_DETAILS));
        for (int feature = 0; idCounts != null && feature < idCounts.length; feature++) {
            output.writeUInt32NoTag(idCounts[feature]);
        }
        output.writeSInt32NoTag(outcome.actionIndex);
        output.writeFixed32NoTag(outcome.actionHash);
        output.writeUInt32NoTag(outcome.positiveMask);
        output.writeUInt32NoTag(outcome.omittedMask);
        if (outcome.weight != 1) {
            output.writeFloatNoTag(outcome.weight);
        }
        if (outcome.skip != null) {
            output.writeBoolNoTag(outcome.skip);
        }
        if (!outcome.details.isEmpty()) {
            outcome.details.writeDetails(output);
        }
    }

    public static Event readEvent(CodedInputStream input) throws IOException {
        long rowNumber = input.readUInt64();
        var timestamp = EventTimestamp.readTimestamp(input);
        long[] ids = new long[input.readUInt32()];
        for (int index = 0; index < ids.length; index++) {
            ids[index] = input.readUInt64();
        }
        int header = input.readUInt32();
        int[] idCounts = header >> FLAG_COUNT == 0 ? null : new int[header >> FLAG_COUNT];
        for (int feature = 0; idCounts != null && feature < idCounts.length; feature++) {
            idCounts[feature] = input.readUInt32();
        }
        var outcome = new Outcome(
                input.readSInt32(),
                input.readFixed32(),
                input.readUInt32(),
                input.readUInt32(),
                (header & HAS_WEIGHT) == 0 ? 1 : input.readFloat(),
                (header & HAS_SKIP) == 0 ? null : input.readBool(),
                (header & HAS_DETAILS) == 0 ? OutcomeDetails.NONE : OutcomeDetails.readDetails(input));
        return new Event(rowNumber, timestamp, ids, idCounts, outcome);
    }
}
