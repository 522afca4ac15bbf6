package dev.tuvalu.cli.evaluate;

import dev.tuvalu.api.LabelColumns;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.Event;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes predictions as CSV in the labels' units, each with the number of its row in the input and the score of the first objective. */
public final class PredictionWriter implements Closeable {
    private final Schema schema;
    private final Writer output;

    public PredictionWriter(Path file, Schema schema) throws IOException {
        this.schema = schema;
        output = Files.newBufferedWriter(file);
        output.write("row,label,prediction");
        for (int objective = 1; objective < schema.getObjectiveCount(); objective++) {
            output.write(
                    ",label_%1$s,prediction_%1$s".formatted(schema.objectives().get(objective)));
        }
        output.write(",score\n");
    }

    /** The arrays have values from 0 to 1, by objective, and the event's at {@code index}. */
    void writePrediction(Event event, LateLabelJoin lateLabels, float[][] probabilities, float[][] scores, int index) {
        try {
            output.write(Long.toString(event.getRowNumber()));
            for (int objective = 0; objective < probabilities.length; objective++) {
                output.write("," + formatLabel(lateLabels.getFinalLabel(event, objective), objective) + ","
                        + probabilities[objective][index] * schema.getMaxValue(objective));
            }
            output.write("," + scores[0][index] * schema.getMaxValue(0) + "\n");
        } catch (IOException error) {
            throw new UncheckedIOException("cannot write --predictions: " + error.getMessage(), error);
        }
    }

    private String formatLabel(float value, int objective) {
        if (Float.isNaN(value)) {
            return "";
        }
        float label = Math.min(value, schema.getMaxValue(objective));
        return LabelColumns.isBinary(label) ? Integer.toString((int) label) : Float.toString(label);
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
