package dev.tuvalu.request;

import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.Schema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Decodes events that are separate JSON documents, by the rules of {@code POST /v1/events}, except that unknown fields are ignored. Thread-safe. */
public final class JsonEventDecoder {
    /**
     * The outcome for a list of documents.
     *
     * @param events those of the valid documents, without a batch ID
     * @param errors the message of each invalid document, by its index
     */
    public record Result(SendEventsRequest events, SortedMap<Integer, String> errors) {}

    private static final String WEIGHT_PREFIX = "weight_";

    private final Schema schema;
    private final List<String> fieldNames;
    private final RequestValidator validator;

    public JsonEventDecoder(Topology topology) {
        schema = Schema.fromTopology(topology);
        fieldNames = JsonEvents.listFieldNames(schema);
        validator =
                new RequestValidator(schema, Optional.of(schema.actionLabels().keySet()));
    }

    public Result decodeEvents(List<byte[]> documents) {
        var errors = new TreeMap<Integer, String>();
        var validDocuments = new ArrayList<byte[]>(documents.size());
        JsonEvents events = createEvents();
        for (int index = 0; index < documents.size(); index++) {
            try {
                readDocument(documents.get(index), events);
                validDocuments.add(documents.get(index));
            } catch (IOException | TuvaluException error) {
                errors.put(index, String.valueOf(error.getMessage()));
                // The columns may hold a part of this event, so a second pass builds them from the valid documents.
                events = createEvents();
            }
        }
        if (errors.isEmpty()) {
            return new Result(events.buildRequest().build(), errors);
        }
        return new Result(decodeEvents(validDocuments).events(), errors);
    }

    private JsonEvents createEvents() {
        return new JsonEvents(schema, fieldNames, validator);
    }

    private void readDocument(byte[] document, JsonEvents events) throws IOException {
        JsonReader.decodeBody(
                new ByteArrayInputStream(document),
                reader -> {
                    events.readEvent(reader);
                    return events;
                },
                this::isIgnoredField);
    }

    /** A record may have fields for its other readers. A file's column of weights would be trained without its effect. */
    private boolean isIgnoredField(String name) {
        return !name.startsWith(WEIGHT_PREFIX) || !schema.objectives().contains(name.substring(WEIGHT_PREFIX.length()));
    }
}
