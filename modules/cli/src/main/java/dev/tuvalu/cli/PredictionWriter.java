package dev.tuvalu.cli;

import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.model.learning.PredictionRecorder;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.UnaryOperator;

/** Writes predictions as CSV, each with the number of its row in the input and the score of the first objective. */
final class PredictionWriter implements PredictionRecorder, Closeable {
    private final Writer output;
    private final UnaryOperator<float[][]> computeScores;
    private final Queue<Long> pendingRowNumbers = new ArrayDeque<>();

    PredictionWriter(Path file, List<String> objectives, UnaryOperator<float[][]> computeScores) throws IOException {
        this.computeScores = computeScores;
        output = Files.newBufferedWriter(file);
        output.write("row,label,prediction");
        for (int objective = 1; objective < objectives.size(); objective++) {
            output.write(",label_%1$s,prediction_%1$s".formatted(objectives.get(objective)));
        }
        output.write(",score\n");
    }

    /** Announces the next event, before the evaluator receives it. */
    void addRowNumber(long rowNumber) {
        pendingRowNumbers.add(rowNumber);
    }

    @Override
    public void recordPredictions(float[][] probabilities, EventLabels labels) {
        float[] scores = computeScores.apply(probabilities)[0];
        try {
            for (int event = 0; event < labels.getSize(); event++) {
                output.write(pendingRowNumbers.remove().toString());
                for (int objective = 0; objective < probabilities.length; objective++) {
                    output.write("," + (labels.hasLabel(event, objective) ? labels.getLabel(event, objective) : "")
                            + "," + probabilities[objective][event]);
                }
                output.write("," + scores[event] + "\n");
            }
        } catch (IOException error) {
            throw new UncheckedIOException("cannot write --predictions: " + error.getMessage(), error);
        }
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
