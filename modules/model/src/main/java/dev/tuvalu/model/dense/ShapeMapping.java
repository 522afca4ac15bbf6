package dev.tuvalu.model.dense;

import dev.tuvalu.model.ModelShape;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Copies the values of the parameters and groups that two shapes have in common. Objectives keep their indexes. */
final class ShapeMapping {
    private final ModelShape source;
    private final ModelShape target;

    /** The target's position for each position of the source, or -1. */
    private final int[] positions;

    private final int objectiveCount;

    ShapeMapping(ModelShape source, ModelShape target, IntUnaryOperator findTargetPosition) {
        this.source = source;
        this.target = target;
        positions = IntStream.range(0, source.featureCount())
                .map(findTargetPosition)
                .toArray();
        objectiveCount = Math.min(source.objectiveCount(), target.objectiveCount());
    }

    /** Maps two shapes of one cluster. An appended feature follows the earlier ones of its side. */
    static ShapeMapping createForAppends(ModelShape source, ModelShape target) {
        return new ShapeMapping(source, target, position -> {
            if (position < source.requestFeatureCount()) {
                return position < target.requestFeatureCount() ? position : -1;
            }
            int shifted = position - source.requestFeatureCount() + target.requestFeatureCount();
            return shifted < target.featureCount() ? shifted : -1;
        });
    }

    void copyParameters(float[] from, float[] to) {
        int unitCount = source.hiddenUnitCount();
        int length = source.getPaddedDimension() * unitCount;
        for (int position = 0; position < positions.length; position++) {
            if (positions[position] >= 0) {
                System.arraycopy(from, position * length, to, positions[position] * length, length);
            }
        }
        System.arraycopy(
                from, source.getHiddenBiasOffset(), to, target.getHiddenBiasOffset(), (1 + objectiveCount) * unitCount);
        copyScalars(from, 0, to, 0);
    }

    /** Copies one value per group, between the ranges that start at the two offsets. */
    void copyGroups(float[] from, int fromOffset, float[] to, int toOffset) {
        System.arraycopy(from, fromOffset, to, toOffset, source.getOutputGroup(objectiveCount));
        copyScalars(from, fromOffset + source.getScalarGroup(0), to, toOffset + target.getScalarGroup(0));
    }

    /** Copies the global biases and the scales, each of which is at the index of its parameter plus the shift. */
    private void copyScalars(float[] from, int fromShift, float[] to, int toShift) {
        for (int objective = 0; objective < objectiveCount; objective++) {
            to[toShift + target.getGlobalBiasOffset(objective)] =
                    from[fromShift + source.getGlobalBiasOffset(objective)];
            for (int later = 0; later < positions.length; later++) {
                for (int earlier = 0; earlier <= later; earlier++) {
                    if (positions[earlier] >= 0 && positions[later] >= 0) {
                        to[toShift + getScaleIndex(target, objective, positions[earlier], positions[later])] =
                                from[fromShift + getScaleIndex(source, objective, earlier, later)];
                    }
                }
            }
            if (source.hasDimensionScales() && target.hasDimensionScales()) {
                System.arraycopy(
                        from,
                        fromShift + source.getDimensionScaleOffset(objective),
                        to,
                        toShift + target.getDimensionScaleOffset(objective),
                        source.getPaddedDimension());
            }
        }
    }

    /** Returns the parameter that scales a pair of positions, or for equal positions the bias. */
    static int getScaleIndex(ModelShape shape, int objective, int position, int otherPosition) {
        return position == otherPosition
                ? shape.getBiasScaleOffset(objective) + position
                : shape.getPairScaleOffset(objective, Math.max(position, otherPosition))
                        + Math.min(position, otherPosition);
    }
}
