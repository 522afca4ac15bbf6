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
    /** The files with equal used columns. Each file name is that of the first such file. */
    private record FileColumns(String fileName, Set<String> usedNames, Map<String, String> fileNamesByUnusedName) {
        Set<String> unusedNames() {
            return fileNamesByUnusedName.keySet();
        }
    }

    /** Bounds the memory for JSON whose keys are data. */
    private static final int MAX_UNUSED_NAMES = 4096;

    private final Columns columns;
    private final Notices notices;
    private final BitSet currentColumns = new BitSet();
    private final Set<String> currentUnusedNames = new LinkedHashSet<>();

    private List<String> previousNames = List.of();

    private final Map<Set<String>, FileColumns> files = new LinkedHashMap<>();

    ColumnUsage(Columns columns, Notices notices) {
        this.columns = columns;
        this.notices = notices;
    }

    void addRecord(RecordReader record) {
        // JSON omits null fields, so any record can have further names.
        if (!previousNames.equals(record.getColumnNames())) {
            previousNames = List.copyOf(record.getColumnNames());
            for (String name : previousNames) {
                if (!name.isBlank() && currentUnusedNames.size() < MAX_UNUSED_NAMES && columns.findColumn(name) < 0) {
                    currentUnusedNames.add(Columns.normalizeName(name));
                }
            }
        }
        for (int column = currentColumns.nextClearBit(0);
                column < columns.getCount();
                column = currentColumns.nextClearBit(column + 1)) {
            currentColumns.set(column, record.getValue(column) != null);
        }
    }

    void finishFile(String fileName) {
        Set<String> usedNames =
                currentColumns.stream().mapToObj(columns::getName).collect(ImmutableSet.toImmutableSet());
        if (!usedNames.isEmpty()) {
            FileColumns file =
                    files.computeIfAbsent(usedNames, _ -> new FileColumns(fileName, usedNames, new LinkedHashMap<>()));
            currentUnusedNames.forEach(name -> file.fileNamesByUnusedName().putIfAbsent(name, fileName));
        }
        currentColumns.clear();
        currentUnusedNames.clear();
        previousNames = List.of();
    }

    /** JSON has no header, so only the end of the input shows that a named column is absent. */
    void finishInput() throws IOException {
        for (FileColumns file : files.values()) {
            for (FileColumns other : files.values()) {
                compareFiles(file, other);
            }
        }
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
        List<String> absentNames = Sets.difference(other.usedNames(), file.usedNames()).stream()
                .filter(name -> columns.findColumn(name) != columns.getLabelsObjectColumn())
                .toList();
        if (absentNames.isEmpty()) {
            return;
        }
        String difference = " lacks the columns %s of %s".formatted(absentNames, other.fileName());
        List<String> replacements = file.unusedNames().stream()
                .filter(name -> absentNames.stream().anyMatch(absentName -> !occurTogether(absentName, name)))
                .toList();
        if (!replacements.isEmpty()) {
            throw new IOException(
                    "%s%s, and has %s instead; rename them, or read the files in separate commands with --column"
                            .formatted(
                                    file.fileNamesByUnusedName().get(replacements.getFirst()),
                                    difference,
                                    Columns.formatNames(replacements)));
        }
        notices.recordOccurrence(
                "differences between the files' columns", () -> "that " + file.fileName() + difference);
    }

    /** An unused column that a file has beside a used one is not that column under another name. */
    private boolean occurTogether(String usedName, String unusedName) {
        return files.values().stream()
                .anyMatch(file -> file.usedNames().contains(usedName)
                        && file.unusedNames().contains(unusedName));
    }
}
