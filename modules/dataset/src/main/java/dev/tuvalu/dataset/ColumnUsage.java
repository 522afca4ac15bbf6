package dev.tuvalu.dataset;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Compares the columns that the files of one input have, because an optional column can be absent by mistake. */
final class ColumnUsage {
    private record FileColumns(String fileName, Set<String> usedNames, Set<String> unusedNames) {}

    private final Columns columns;
    private final Notices notices;
    private final BitSet currentColumns = new BitSet();
    private final Set<String> currentUnusedNames = new LinkedHashSet<>();

    /** The first file with each set of used columns. */
    private final Map<Set<String>, FileColumns> files = new LinkedHashMap<>();

    ColumnUsage(Columns columns, Notices notices) {
        this.columns = columns;
        this.notices = notices;
    }

    void addRecord(RecordReader record) {
        if (currentColumns.isEmpty()) {
            record.getColumnNames().stream()
                    .filter(name -> !name.isBlank() && columns.findColumn(name) < 0 && !name.equals(Columns.LABELS))
                    .forEach(currentUnusedNames::add);
        }
        for (int column = currentColumns.nextClearBit(0);
                column < columns.getCount();
                column = currentColumns.nextClearBit(column + 1)) {
            currentColumns.set(column, record.getValue(column) != null);
        }
    }

    void finishFile(String fileName) throws IOException {
        var file = new FileColumns(
                fileName,
                currentColumns.stream().mapToObj(columns::getName).collect(ImmutableSet.toImmutableSet()),
                ImmutableSet.copyOf(currentUnusedNames));
        currentColumns.clear();
        currentUnusedNames.clear();
        if (!file.usedNames().isEmpty()) {
            for (FileColumns other : files.values()) {
                compareFiles(file, other);
                compareFiles(other, file);
            }
            files.putIfAbsent(file.usedNames(), file);
        }
    }

    /** JSON has no header, so only the end of the input shows that a named column is absent. */
    void finishInput() throws IOException {
        List<String> names = files.values().stream()
                .flatMap(file -> Stream.concat(file.usedNames().stream(), file.unusedNames().stream()))
                .distinct()
                .toList();
        if (!names.isEmpty() && !columns.findMissingNames(names).isEmpty()) {
            throw new IOException(
                    files.values().iterator().next().fileName() + " " + columns.describeMissingColumns(names));
        }
    }

    private void compareFiles(FileColumns file, FileColumns other) throws IOException {
        List<String> absentNames = List.copyOf(Sets.difference(other.usedNames(), file.usedNames()));
        if (absentNames.isEmpty()) {
            return;
        }
        String difference = "%s lacks the columns %s of %s".formatted(file.fileName(), absentNames, other.fileName());
        List<String> replacements = List.copyOf(Sets.difference(file.unusedNames(), other.unusedNames()));
        if (!replacements.isEmpty()) {
            throw new IOException(
                    "%s, and has %s instead; rename them, or read the files in separate commands with --column"
                            .formatted(difference, Columns.formatNames(replacements)));
        }
        notices.recordOccurrence("differences between the files' columns", () -> "that " + difference);
    }
}
