package dev.tuvalu.frontend.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.tuvalu.api.v1.Explanation;
import dev.tuvalu.api.v1.ScoreResponse;
import java.io.IOException;
import java.util.List;

/** Encodes the explanations of a scoring response. As with scores, the first objective is also at the top level. */
final class JsonExplanations {
    private JsonExplanations() {}

    static void writeExplanations(JsonGenerator json, ScoreResponse response) throws IOException {
        List<SerializedString> termNames =
                response.getTermNamesList().stream().map(SerializedString::new).toList();
        json.writeArrayFieldStart("explanations");
        for (Explanation explanation : response.getExplanationsList()) {
            json.writeStartObject();
            json.writeBooleanField("demoted", explanation.getDemoted());
            writeTerms(json, termNames, explanation, 0);
            if (response.getObjectiveScoresCount() > 0) {
                json.writeObjectFieldStart("objectives");
                for (int objective = 0; objective < response.getObjectiveScoresCount(); objective++) {
                    json.writeObjectFieldStart(
                            response.getObjectiveScores(objective).getObjective());
                    writeTerms(json, termNames, explanation, objective);
                    json.writeEndObject();
                }
                json.writeEndObject();
            }
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writeTerms(
            JsonGenerator json, List<SerializedString> termNames, Explanation explanation, int objective)
            throws IOException {
        json.writeNumberField("logit", explanation.getLogits(objective));
        json.writeObjectFieldStart("terms");
        for (int term = 0; term < termNames.size(); term++) {
            json.writeFieldName(termNames.get(term));
            json.writeNumber(explanation.getTerms(objective * termNames.size() + term));
        }
        json.writeEndObject();
    }
}
