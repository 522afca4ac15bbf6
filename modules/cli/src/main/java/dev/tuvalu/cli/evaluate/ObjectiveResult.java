package dev.tuvalu.cli.evaluate;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tuvalu.model.learning.Quality;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * The measures of one objective, which it formats in the label's unit.
 *
 * @param maxValue null unless the label is an amount
 * @param userAuc present with a holdout
 */
public record ObjectiveResult(Quality quality, @Nullable Float maxValue, OptionalDouble userAuc) {
    public ObjectNode formatJson(long eventCount) {
        ObjectNode result = JsonNodeFactory.instance
                .objectNode()
                .put("events", eventCount)
                .put("auc", replaceNanByNull(quality.auc()));
        userAuc.ifPresent(auc -> result.put("user_auc", replaceNanByNull(auc)));
        result.put("log_loss", replaceNanByNull(quality.logLoss()));
        if (maxValue != null) {
            result.put("rmse", replaceNanByNull(convertToUnit(quality.rmse())));
        }
        return result.put("mean_label", replaceNanByNull(convertToUnit(quality.positiveRate())))
                .put("mean_prediction", replaceNanByNull(convertToUnit(quality.meanPrediction())));
    }

    public String formatText() {
        return "AUC %.4f%s, log loss %.4f%s, mean label %.4g, mean prediction %.4g"
                .formatted(
                        quality.auc(),
                        userAuc.isPresent() ? ", per user %.4f".formatted(userAuc.getAsDouble()) : "",
                        quality.logLoss(),
                        maxValue == null ? "" : ", RMSE %.4g".formatted(convertToUnit(quality.rmse())),
                        convertToUnit(quality.positiveRate()),
                        convertToUnit(quality.meanPrediction()));
    }

    private double convertToUnit(double fraction) {
        return maxValue == null ? fraction : fraction * maxValue;
    }

    private static @Nullable Double replaceNanByNull(double value) {
        return Double.isNaN(value) ? null : value;
    }
}
