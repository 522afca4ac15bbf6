package dev.tuvalu.ingest;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.LabelColumns;
import dev.tuvalu.api.v1.LabelColumn;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.ActionKind;
import dev.tuvalu.core.data.ActionMasks;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.StoredBatch;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/** Converts the actions, labels, weights and flags of a validated request to their stored form. */
final class OutcomeEncoder {
    private OutcomeEncoder() {}

    static void encodeOutcomes(Schema schema, SendEventsRequest request, StoredBatch.Builder batch) {
        var positiveMasks = new byte[EventOutcomes.countEvents(request)];
        var omittedMasks = new byte[positiveMasks.length];
        Arrays.fill(omittedMasks, (byte) ((1 << schema.getObjectiveCount()) - 1));
        addActions(schema, request, positiveMasks, omittedMasks);
        for (LabelColumn labels : request.getLabelsList()) {
            int objective = schema.objectives().indexOf(labels.getObjective());
            byte[] values = LabelColumns.computeCanonicalValues(labels);
            addLabels(objective, values, positiveMasks, omittedMasks);
            if (schema.isAmount(objective) || Bytes.contains(values, LabelColumns.NUMERIC_LABEL)) {
                batch.addFractionsBuilder()
                        .setObjective(objective)
                        .setValues(encodeFractions(labels, objective, schema.getMaxValue(objective), positiveMasks));
            }
            if (labels.getWeightsCount() > 0) {
                batch.addObjectiveWeightsBuilder()
                        .setObjective(objective)
                        .setValues(encodeFloats(labels.getWeightsCount(), labels::getWeights));
            }
        }
        if (!Arrays.equals(omittedMasks, new byte[omittedMasks.length])) {
            batch.setOmittedLabels(UnsafeByteOperations.unsafeWrap(omittedMasks));
        }
        batch.setLabels(UnsafeByteOperations.unsafeWrap(positiveMasks))
                .setActionKinds(encodeActionKinds(schema, request))
                .setWeights(encodeFloats(request.getWeightsCount(), request::getWeights))
                .setSkips(request.getSkips())
                .setLate(request.getLate());
    }

    /** An event with an action has its label in {@code positiveMasks}. */
    private static ByteString encodeFractions(LabelColumn labels, int objective, float maxValue, byte[] positiveMasks) {
        return encodeFloats(
                positiveMasks.length,
                event -> LabelColumns.hasLabel(labels, event)
                        ? EventLabels.normalizeLabel(LabelColumns.getLabel(labels, event), maxValue)
                        : positiveMasks[event] >> objective & 1);
    }

    private static ByteString encodeFloats(int count, IntToDoubleFunction getValue) {
        return BatchEncoder.encodeBytes(count * Float.BYTES, values -> {
            for (int index = 0; index < count; index++) {
                values.putFloat((float) getValue.applyAsDouble(index));
            }
        });
    }

    private static ByteString encodeActionKinds(Schema schema, SendEventsRequest request) {
        byte[] codesByAction = Bytes.toArray(Lists.transform(
                request.getActionNamesList(),
                name -> (name.equals(EventOutcomes.NO_ACTION)
                                ? ActionKind.NONE
                                : ActionKind.fromAction(name, schema.objectives()))
                        .getCode()));
        byte[] codes = request.getActions().toByteArray();
        for (int event = 0; event < codes.length; event++) {
            codes[event] = codesByAction[Byte.toUnsignedInt(codes[event])];
        }
        return UnsafeByteOperations.unsafeWrap(codes);
    }

    private static void addLabels(int objective, byte[] values, byte[] positiveMasks, byte[] omittedMasks) {
        for (int event = 0; event < values.length; event++) {
            if (values[event] != EventOutcomes.OMITTED_LABEL) {
                positiveMasks[event] |= (byte) ((values[event] & 1) << objective);
                omittedMasks[event] &= (byte) ~(1 << objective);
            }
        }
    }

    private static void addActions(
            Schema schema, SendEventsRequest request, byte[] positiveMasks, byte[] omittedMasks) {
        var masksByAction = new ActionMasks[request.getActionNamesCount()];
        for (int action = 0; action < masksByAction.length; action++) {
            String name = request.getActionNames(action);
            Boolean positive = schema.actionLabels().get(name);
            masksByAction[action] = positive == null
                    ? new ActionMasks(0, (1 << schema.getObjectiveCount()) - 1)
                    : ActionMasks.fromAction(
                            name,
                            positive,
                            schema.objectives(),
                            schema.maxValues().keySet());
        }
        byte[] actions = request.getActions().toByteArray();
        for (int event = 0; event < actions.length; event++) {
            ActionMasks masks = masksByAction[Byte.toUnsignedInt(actions[event])];
            positiveMasks[event] = (byte) masks.positiveMask();
            omittedMasks[event] = (byte) masks.omittedMask();
        }
    }
}
