package dev.tuvalu.dataset;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Collects what was omitted from the input or assumed about it: one line per kind, with its first occurrence. */
public final class Notices {
    private final Map<String, Occurrences> occurrencesByKind = new LinkedHashMap<>();

    private static final class Occurrences {
        private final String first;
        private long count;

        Occurrences(String first) {
            this.first = first;
        }
    }

    /** Counts one occurrence. {@code occurrence} describes its location, and is called only for the first of a kind. */
    public void recordOccurrence(String kind, Supplier<String> occurrence) {
        occurrencesByKind.computeIfAbsent(kind, _ -> new Occurrences(occurrence.get())).count++;
    }

    /** Adds a statement about the whole input. */
    public void addStatement(String statement) {
        occurrencesByKind.put(statement, new Occurrences(""));
    }

    public List<String> formatLines() {
        return occurrencesByKind.entrySet().stream()
                .map(entry -> entry.getValue().count == 0
                        ? entry.getKey()
                        : "%s: %d; the first is %s"
                                .formatted(entry.getKey(), entry.getValue().count, entry.getValue().first))
                .toList();
    }
}
