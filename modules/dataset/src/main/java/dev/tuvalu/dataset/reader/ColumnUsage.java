package dev.tuvalu.dataset.reader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.parser.DecimalNumbers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the columns that the files of one input have, because an optional column can be absent by mistake. */
final class ColumnUsage {
    /** The files with equal used columns. Each file name is that of the first such file. */
    private record FileColumns(String fileName, Set<String> usedNames, Map<String, String> fileNamesByUnusedName) {
        Set<String> unusedNames() {
            return fileNamesByUnusedName.keySet();
        }
    }

    private enum ValueType {
        NUMBER,
        OTHER
    }

    /**
     * @param differentColumns has the used columns whose value has differed from this column's in some record
     * @param sameFileColumns has the used columns that some file has beside this column
     */
    private record UnusedColumn(
            String name, BitSet differentColumns, BitSet sameFileColumns, Set<ValueType> valueTypes) {
        UnusedColumn(String name) {
            this(name, new BitSet(), new BitSet(), EnumSet.noneOf(ValueType.class));
        }
    }

    /** Only JSON's values are classified. */
    private static final Set<ValueType> ALL_VALUE_TYPES = Sets.immutableEnumSet(EnumSet.allOf(ValueType.class));

    /** Bounds the memory for JSON whose keys are data. */
    private static final int MAX_UNUSED_NAMES = 4096;

    private final RecordType type;
    private final Columns columns;
    private final Notices notices;
    private final List<Set<ValueType>> valueTypesByColumn = new ArrayList<>();
    private final BitSet currentColumns = new BitSet();
    private final Set<String> currentUnusedNames = new LinkedHashSet<>();

    private final Map<String, UnusedColumn> unusedColumnsByName = new HashMap<>();

    /** By position in {@link #previousNames}. */
    private final Map<Integer, UnusedColumn> currentUnusedColumns = new LinkedHashMap<>();

    /** The names that every header with the used column has. */
    private final Map<Integer, Set<String>> commonNamesByColumn = new HashMap<>();

    private List<String> previousNames = List.of();

    private final Map<Set<String>, FileColumns> files = new LinkedHashMap<>();

    ColumnUsage(RecordType type, Notices notices) {
        this.type = type;
        this.columns = type.getColumns();
        this.notices = notices;
        for (int column = 0; column < columns.getCount(); column++) {
            valueTypesByColumn.add(EnumSet.noneOf(ValueType.class));
        }
    }

    void addRecord(RecordReader record) {
        // JSON omits null fields, so any record can have further names.
        if (!previousNames.equals(record.getColumnNames())) {
            readNames(record);
        }
        currentUnusedColumns.forEach((position, unused) -> compareValues(record, position, unused));
        if (record.omitsNullColumns()) {
            for (int column = 0; column < columns.getCount(); column++) {
                String value = record.getValue(column);
                if (value != null && !value.isBlank()) {
                    valueTypesByColumn.get(column).add(classifyValue(value));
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
        currentUnusedNames.forEach(name ->
                requireNonNull(unusedColumnsByName.get(name)).sameFileColumns().or(currentColumns));
        currentColumns.clear();
        currentUnusedNames.clear();
        currentUnusedColumns.clear();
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
        files.values().forEach(file -> file.unusedNames().forEach(columns::recordUnusedColumn));
        if (!columns.listUnknownNames().isEmpty()) {
            notices.addStatement(("ignored the labels or weights %s, which belong to no objective; --column"
                            + " OBJECTIVE=NAME or --column weight_OBJECTIVE=NAME selects a column")
                    .formatted(Columns.formatNames(columns.listUnknownNames())));
        }
        if (!names.isEmpty() && !columns.findMissingNames(names).isEmpty()) {
            throw new IOException(
                    files.values().iterator().next().fileName() + " " + columns.describeMissingColumns(names));
        }
    }

    private void compareFiles(FileColumns file, FileColumns other) throws IOException {
        List<String> absentNames = Sets.difference(other.usedNames(), file.usedNames()).stream()
                .filter(name -> columns.findObject(columns.findColumn(name)) == null)
                .toList();
        if (absentNames.isEmpty()) {
            return;
        }
        String difference = " lacks the columns %s of %s".formatted(absentNames, other.fileName());
        List<String> replacements = file.unusedNames().stream()
                .filter(name -> absentNames.stream().anyMatch(absentName -> !areDistinct(absentName, name)))
                .toList();
        if (!replacements.isEmpty()) {
            String statement = "%s%s, and has %s"
                    .formatted(
                            file.fileNamesByUnusedName().get(replacements.getFirst()),
                            difference,
                            Columns.formatNames(replacements));
            if (absentNames.stream().anyMatch(name -> mayBeRenamed(name, file))) {
                throw new IOException(
                        statement + " instead; rename them, or read the files in separate commands with --column");
            }
            notices.addStatement(statement + ", which are ignored");
            return;
        }
        notices.recordOccurrence(
                "differences between the files' columns", () -> "that " + file.fileName() + difference);
    }

    private boolean mayBeRenamed(String absentName, FileColumns file) {
        return !type.isAbsenceExpected(
                        columns.findColumn(absentName),
                        column -> file.usedNames().contains(columns.getName(column)))
                && file.unusedNames().stream().anyMatch(name -> !areDistinct(absentName, name));
    }

    /**
     * An unused column is not a used one under another name if a record has different values in the two, and no header
     * has the used name without the other. In JSON it suffices that one file has both, one with only numbers and the
     * other with none.
     */
    private boolean areDistinct(String usedName, String unusedName) {
        int column = columns.findColumn(usedName);
        UnusedColumn unused = unusedColumnsByName.get(unusedName);
        Set<String> commonNames = commonNamesByColumn.get(column);
        if (unused == null) {
            return false;
        }
        if (commonNames != null) {
            return unused.differentColumns().get(column) && commonNames.contains(unusedName);
        }
        Set<ValueType> usedTypes = valueTypesByColumn.get(column);
        return unused.differentColumns().get(column)
                || (unused.sameFileColumns().get(column)
                        && !usedTypes.isEmpty()
                        && Collections.disjoint(usedTypes, unused.valueTypes()));
    }

    /** @param text is null for a value that is not read, such as a list */
    private static ValueType classifyValue(@Nullable String text) {
        return text != null && (DecimalNumbers.parseShortInteger(text) >= 0 || DecimalNumbers.isNumber(text.strip()))
                ? ValueType.NUMBER
                : ValueType.OTHER;
    }

    private void readNames(RecordReader record) {
        previousNames = List.copyOf(record.getColumnNames());
        currentUnusedColumns.clear();
        for (int position = 0; position < previousNames.size(); position++) {
            String name = Columns.normalizeName(previousNames.get(position));
            int column = columns.findColumn(name);
            if (column >= 0 && !record.omitsNullColumns()) {
                Set<String> names =
                        previousNames.stream().map(Columns::normalizeName).collect(Collectors.toSet());
                commonNamesByColumn.computeIfAbsent(column, _ -> names).retainAll(names);
            } else if (column < 0
                    && !name.isEmpty()
                    && (unusedColumnsByName.size() < MAX_UNUSED_NAMES || unusedColumnsByName.containsKey(name))) {
                currentUnusedColumns.put(position, unusedColumnsByName.computeIfAbsent(name, UnusedColumn::new));
            }
        }
    }

    private void compareValues(RecordReader record, int position, UnusedColumn unused) {
        String text = record.getTextAt(position);
        if (text != null && text.isBlank()) {
            return;
        }
        currentUnusedNames.add(unused.name());
        if (record.omitsNullColumns()) {
            unused.valueTypes().add(classifyValue(text));
        } else {
            unused.valueTypes().addAll(ALL_VALUE_TYPES);
        }
        BitSet differentColumns = unused.differentColumns();
        for (int column = differentColumns.nextClearBit(0);
                column < columns.getCount();
                column = differentColumns.nextClearBit(column + 1)) {
            String value = record.getValue(column);
            differentColumns.set(
                    column, value != null && !value.isBlank() && (text == null || !value.equals(text.strip())));
        }
    }
}
