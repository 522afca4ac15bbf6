package dev.tuvalu.model;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** A model configuration with random weights, and the scalar, double-precision reference of its logit. */
record TestModel(Schema schema, ModelSettings settings) {
    static final TestModel DEFAULT = parseConfig("");

    static TestModel parseConfig(String overrides) {
        Config config = ConfigFactory.parseString(overrides).withFallback(ConfigFactory.defaultReference());
        return new TestModel(Schema.fromConfig(config), ModelSettings.fromConfig(config));
    }

    /** Returns overrides that cover each arrangement of sides, and dimensions around the vector lengths. */
    static Stream<String> listVariants() {
        return Stream.of(
                "model.dimension = 16",
                "model.dimension = 1",
                "model.dimension = 7",
                "model.dimension = 17, model.hidden_units = 64",
                "model.dimension = 70, model.features = [user, clip]",
                "model.features = [clip]",
                "model.features = [viewer, clip, author]",
                "model.features = [clip, user, author, country, category], features.country.side = request");
    }

    DenseNetwork createRandomNetwork(Random random) {
        var shape = new ModelShape(schema, settings);
        float[] parameters = DenseNetwork.createInitial(schema, settings).getParameters();
        for (int index = shape.getHiddenBiasOffset(); index < parameters.length; index++) {
            parameters[index] = random.nextFloat() - 0.5f;
        }
        return new DenseNetwork(shape, parameters);
    }

    RowBatch createRandomRows(int rowCount, Random random) {
        var rows = new RowBatch(schema.dimension());
        rows.reserveRows(rowCount);
        for (int index = 0; index < rowCount * rows.getRowLength(); index++) {
            rows.getWeights()[index] = (short) (random.nextInt(3001) - 1500);
        }
        return rows;
    }

    boolean isRequestSide(int feature) {
        return schema.features().get(feature).side() == Schema.Side.REQUEST;
    }

    static double[] readRow(RowBatch rows, int row) {
        var values = new double[rows.getRowLength()];
        for (int index = 0; index < values.length; index++) {
            values[index] = rows.getWeights()[row * values.length + index] * RowBatch.WEIGHT_UNIT;
        }
        return values;
    }

    static double[] readParameters(DenseNetwork network) {
        var values = new double[network.getParameters().length];
        for (int index = 0; index < values.length; index++) {
            values[index] = network.getParameters()[index];
        }
        return values;
    }

    /** Computes the probability of one event, whose rows are in schema order. */
    double computeProbability(double[] parameters, double[][] rows) {
        var shape = new ModelShape(schema, settings);
        int dimension = schema.dimension();
        List<double[]> requestRows = new ArrayList<>();
        List<double[]> candidateRows = new ArrayList<>();
        double logit = parameters[shape.getGlobalBiasOffset()];
        for (int feature = 0; feature < rows.length; feature++) {
            (isRequestSide(feature) ? requestRows : candidateRows).add(rows[feature]);
            logit += rows[feature][dimension];
        }
        List<double[]> inputs =
                Stream.concat(requestRows.stream(), candidateRows.stream()).toList();
        for (int right = 0; right < inputs.size(); right++) {
            for (int left = 0; left < right; left++) {
                boolean sameSide = (left < requestRows.size()) == (right < requestRows.size());
                double weight = sameSide && !requestRows.isEmpty() ? 0.25 : 1;
                for (int index = 0; index < dimension; index++) {
                    logit += weight * inputs.get(left)[index] * inputs.get(right)[index];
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
            logit += Math.max(0, sum) * parameters[shape.getOutputWeightOffset() + unit];
        }
        return 1 / (1 + Math.exp(-logit));
    }
}
