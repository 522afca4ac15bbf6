package dev.tuvalu.model;

import com.google.common.primitives.Ints;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.LabelWeights;
import dev.tuvalu.model.row.EmbeddingSeeds;
import dev.tuvalu.model.row.RowIndexes;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A model configuration with random weights, and the scalar, double-precision reference of its logit. */
public record TestModel(Schema schema, ModelSettings settings) {
    static final String LIST_OVERRIDES = """
            model.features = [user, clip, tags, history, author]
            features { user.optional = true, author.optional = true, tags.max_ids = 3 }
            features.history { side = request, table = clip, max_ids = 5 }
            """;

    public static final TestModel DEFAULT = parseConfig("");

    public static TestModel parseConfig(String overrides) {
        Config config = ConfigFactory.parseString(overrides).withFallback(ConfigFactory.defaultReference());
        return new TestModel(Schema.fromConfig(config), ModelSettings.fromConfig(config));
    }

    /** Returns overrides that cover each arrangement of sides, each kind of feature, objectives, and dimensions around the vector lengths. */
    static Stream<String> listVariants() {
        return Stream.of(
                "model.dimension = 16",
                "model.dimension = 1",
                "model.dimension = 7",
                "model.dimension = 17, model.hidden_units = 64",
                "model.dimension = 70, model.features = [user, clip]",
                "model.features = [clip]",
                "model.features = [viewer, clip, author]",
                "model.features = [clip, user, author, country, category], features.country.side = request",
                "model.objectives = [finish, like]",
                "model.dimension = 3, model.objectives = [a, b, c, d, e, f, g, h]",
                LIST_OVERRIDES,
                LIST_OVERRIDES + "model.dimension = 21, model.objectives = [finish, like, share]");
    }

    public DenseNetwork createRandomNetwork(Random random) {
        return createRandomNetwork(random, new ModelShape(schema, settings).getParameterCount());
    }

    /** Keeps the initial hidden weights, and the initial parameters from {@code endIndex} on. */
    DenseNetwork createRandomNetwork(Random random, int endIndex) {
        var shape = new ModelShape(schema, settings);
        float[] parameters = DenseNetwork.createInitial(schema, settings).getParameters();
        for (int index = shape.getHiddenBiasOffset(); index < endIndex; index++) {
            parameters[index] = random.nextFloat() - 0.5f;
        }
        return new DenseNetwork(
                shape,
                parameters,
                new LabelWeights(shape.objectiveCount()),
                EmbeddingSeeds.createInitial(shape.featureCount()));
    }

    public RowBatch createRandomRows(int rowCount, Random random) {
        var rows = new RowBatch(schema);
        rows.reserveRows(rowCount);
        for (int index = 0; index < rowCount * rows.getRowLength(); index++) {
            rows.getWeights()[index] = (short) (random.nextInt(3001) - 1500);
        }
        return rows;
    }

    boolean isRequestSide(int feature) {
        return schema.features().get(feature).side() == Schema.Side.REQUEST;
    }

    public static double[][] readRows(RowBatch rows, int rowCount) {
        var values = new double[rowCount][rows.getRowLength()];
        for (int index = 0; index < rowCount * rows.getRowLength(); index++) {
            values[index / rows.getRowLength()][index % rows.getRowLength()] =
                    rows.getWeights()[index] * RowBatch.WEIGHT_UNIT;
        }
        return values;
    }

    public static double[] readParameters(DenseNetwork network) {
        var values = new double[network.getParameters().length];
        for (int index = 0; index < values.length; index++) {
            values[index] = network.getParameters()[index];
        }
        return values;
    }

    /** Draws the rows of one feature in one event, with any permitted number of IDs. */
    public int[] drawRows(int feature, int rowCount, Random random) {
        Schema.Feature definition = schema.getFeature(feature);
        int idCount = definition.hasVariableIdCount() ? random.nextInt(definition.getMaxIdCount() + 1) : 1;
        return random.ints(idCount, 0, rowCount).toArray();
    }

    /** Converts {@code rowsByEvent}, which has the row indexes by event and feature. */
    public RowIndexes createRowIndexes(int[][][] rowsByEvent) {
        var rowIndexes = new RowIndexes(schema.getFeatureCount(), 0);
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            var starts = new int[rowsByEvent.length + 1];
            var indexes = new int[0];
            for (int event = 0; event < rowsByEvent.length; event++) {
                indexes = Ints.concat(indexes, rowsByEvent[event][feature]);
                starts[event + 1] = indexes.length;
            }
            int offset = rowIndexes.addFeature(
                    feature, indexes.length, schema.getFeature(feature).hasVariableIdCount() ? starts : null);
            System.arraycopy(indexes, 0, rowIndexes.getIndexes(), offset, indexes.length);
        }
        return rowIndexes;
    }

    /** Computes one probability of an event, given the indexes into {@code rows} of each feature. */
    public double computeProbability(double[] parameters, double[][] rows, int[][] eventRows, int objective) {
        var shape = new ModelShape(schema, settings);
        int dimension = schema.dimension();
        List<double[]> inputs = Stream.of(true, false)
                .flatMap(side -> IntStream.range(0, eventRows.length)
                        .filter(feature -> isRequestSide(feature) == side)
                        .mapToObj(feature -> computeMeanRow(rows, eventRows[feature])))
                .toList();
        double logit = parameters[shape.getGlobalBiasOffset(objective)];
        for (int right = 0; right < inputs.size(); right++) {
            logit += parameters[shape.getBiasScaleOffset(objective) + right] * inputs.get(right)[dimension + objective];
            for (int left = 0; left < right; left++) {
                double pairScale = parameters[shape.getPairScaleOffset(objective, right) + left];
                for (int index = 0; index < dimension; index++) {
                    double scale = shape.hasDimensionScales()
                            ? parameters[shape.getDimensionScaleOffset(objective) + index]
                            : 1;
                    logit += pairScale * scale * inputs.get(left)[index] * inputs.get(right)[index];
                }
            }
        }
        for (int unit = 0; unit < shape.hiddenUnitCount(); unit++) {
            double sum = parameters[shape.getHiddenBiasOffset() + unit];
            for (int position = 0; position < inputs.size(); position++) {
                for (int index = 0; index < dimension; index++) {
                    int input = position * shape.getPaddedDimension() + index;
                    sum += inputs.get(position)[index] * parameters[input * shape.hiddenUnitCount() + unit];
                }
            }
            logit += Math.max(0, sum) * parameters[shape.getOutputWeightOffset(objective) + unit];
        }
        return 1 / (1 + Math.exp(-logit));
    }

    private static double[] computeMeanRow(double[][] rows, int[] indexes) {
        var mean = new double[rows[0].length];
        Arrays.setAll(
                mean,
                column -> Arrays.stream(indexes)
                        .mapToDouble(row -> rows[row][column])
                        .average()
                        .orElse(0));
        return mean;
    }
}
