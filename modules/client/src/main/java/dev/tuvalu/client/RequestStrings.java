package dev.tuvalu.client;

import com.google.protobuf.Message;
import dev.tuvalu.api.StringIds;
import java.util.List;

/** Refuses the strings that protobuf would serialize with a question mark, which makes two IDs equal before any node sees them. */
final class RequestStrings {
    private RequestStrings() {}

    static void validateStrings(Message request) {
        request.getAllFields().forEach((field, value) -> {
            switch (field.getJavaType()) {
                case STRING ->
                    listValues(value).forEach(text -> StringIds.validateEncoding(field.getName(), (String) text));
                case MESSAGE -> listValues(value).forEach(message -> validateStrings((Message) message));
                default -> {}
            }
        });
    }

    private static List<?> listValues(Object value) {
        return value instanceof List<?> values ? values : List.of(value);
    }
}
