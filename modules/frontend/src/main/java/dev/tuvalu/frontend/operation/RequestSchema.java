package dev.tuvalu.frontend.operation;

import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.frontend.admission.RequestMemory;
import dev.tuvalu.request.JsonRequests;
import dev.tuvalu.request.RequestValidator;

/** What the public server derives from one schema. A request that one instance accepts is also valid under every later schema. */
public final class RequestSchema {
    public final RequestValidator validator;
    public final JsonRequests json;
    public final int maxMessageBytes;
    final RequestMemory memory;
    final int maxIdCount;

    public RequestSchema(Schema schema) {
        validator = new RequestValidator(schema);
        json = new JsonRequests(schema, validator);
        memory = new RequestMemory(schema);
        maxMessageBytes = memory.computeMaxMessageBytes();
        maxIdCount = RequestLimits.fromSchema(schema).maxIds();
    }
}
