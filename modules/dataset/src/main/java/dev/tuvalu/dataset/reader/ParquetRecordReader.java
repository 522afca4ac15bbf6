package dev.tuvalu.dataset.reader;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import dev.tuvalu.dataset.Notices;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the selected columns of a Parquet file, and formats each value as the text that a CSV file would have. */
final class ParquetRecordReader implements RecordReader {
    /** Up to this magnitude, a float holds every integer. */
    private static final float MAX_EXACT_FLOAT = (1 << 24) - 1;

    private final Path path;
    private final Columns columns;
    private final ParquetFileReader file;
    private final List<String> columnNames;
    /** Null for an absent optional column. */
    private final @Nullable SchemaNode[] nodes;

    /** For each column that is a field of an object's struct, the file's name for that struct. */
    private final Map<Integer, String> structNamesByColumn = new HashMap<>();

    private final RowReader rows;
    private final @Nullable String[] values;
    private final Map<Integer, List<String>> elementsByColumn = new HashMap<>();
    private long rowNumber;

    private ParquetRecordReader(Path path, ParquetFileReader file, Columns columns) throws IOException {
        this.path = path;
        this.columns = columns;
        this.file = file;
        List<SchemaNode> rootNodes = file.getFileSchema().getRootNode().children();
        List<SchemaNode> fileNodes = new ArrayList<>(rootNodes);
        List<String> names = new ArrayList<>(Lists.transform(rootNodes, SchemaNode::name));
        for (SchemaNode node : rootNodes) {
            ObjectiveColumns object = columns.findObject(columns.findColumn(node.name()));
            if (object != null && node instanceof SchemaNode.GroupNode group && group.isStruct()) {
                for (SchemaNode child : group.children()) {
                    int column = object.findFieldColumn(child.name(), columns);
                    if (column >= 0) {
                        structNamesByColumn.put(column, group.name());
                        fileNodes.add(child);
                        names.add(columns.getName(column));
                    } else {
                        columns.recordUnknownField(object, child.name());
                    }
                }
            }
        }
        columnNames = List.copyOf(names);
        int[] positions = columns.findPositions(columnNames, path + ": the schema");
        nodes = new SchemaNode[positions.length];
        values = new String[positions.length];
        for (int column = 0; column < positions.length; column++) {
            nodes[column] = positions[column] < 0 ? null : fileNodes.get(positions[column]);
        }
        String[] usedNames = IntStream.range(0, positions.length)
                .filter(column -> positions[column] >= 0)
                .mapToObj(column -> structNamesByColumn.getOrDefault(column, columnNames.get(positions[column])))
                .distinct()
                .toArray(String[]::new);
        try {
            rows = file.buildRowReader()
                    .projection(ColumnProjection.columns(usedNames))
                    .build();
        } catch (IOException error) {
            throw createReadError(path, error);
        }
    }

    static ParquetRecordReader openFile(Path path, Columns columns) throws IOException {
        ParquetFileReader file;
        try {
            file = ParquetFileReader.open(InputFile.of(path));
        } catch (IOException | RuntimeException error) {
            throw createReadError(path, error);
        }
        try {
            return new ParquetRecordReader(path, file, columns);
        } catch (IOException | RuntimeException error) {
            file.close();
            Throwables.throwIfInstanceOf(error, IOException.class);
            throw createReadError(path, error);
        }
    }

    /** Notes each used column that is a duration. Its values stay as stored, because a replay's identity depends on them. */
    void recordDurations(Notices notices) {
        Map<List<String>, String> units =
                ArrowDurations.readUnits(file.getFileMetaData().keyValueMetadata());
        for (int column = 0; column < nodes.length; column++) {
            SchemaNode node = nodes[column];
            if (node == null) {
                continue;
            }
            String structName = structNamesByColumn.get(column);
            String unit = units.get(structName == null ? List.of(node.name()) : List.of(structName, node.name()));
            if (unit != null) {
                notices.recordOccurrence(
                        "files in which %s is a duration, which is read as a number of %s"
                                .formatted(columns.getName(column), unit),
                        path::toString);
            }
        }
    }

    @Override
    public boolean readRecord() throws IOException {
        try {
            if (!rows.hasNext()) {
                // Some damage to the metadata makes the library end early without an error.
                long expectedRowCount = file.getFileMetaData().numRows();
                checkState(rowNumber == expectedRowCount, "read %s rows; expected %s", rowNumber, expectedRowCount);
                return false;
            }
            rows.next();
            rowNumber++;
            elementsByColumn.clear();
            for (int column = 0; column < nodes.length; column++) {
                SchemaNode node = nodes[column];
                values[column] = node == null ? null : formatValue(node, column);
                if (node instanceof SchemaNode.GroupNode group
                        && !structNamesByColumn.containsKey(column)
                        && group.isList()
                        && group.getListElement() instanceof SchemaNode.PrimitiveNode element
                        && !rows.isNull(node.name())) {
                    elementsByColumn.put(
                            column,
                            rows.getList(node.name()).values().stream()
                                    .map(value -> value == null ? "" : formatPrimitive(element, value))
                                    .toList());
                }
            }
            return true;
        } catch (IOException | RuntimeException error) {
            throw createReadError(path, error);
        }
    }

    @Override
    public @Nullable String getValue(int column) {
        return values[column];
    }

    @Override
    public @Nullable List<String> getElements(int column) {
        return elementsByColumn.get(column);
    }

    @Override
    public String describeLocation(int column) {
        return path + ": row " + rowNumber;
    }

    @Override
    public List<String> getColumnNames() {
        return columnNames;
    }

    @Override
    public void close() throws IOException {
        try (file) {
            rows.close();
        }
    }

    private String formatValue(SchemaNode node, int column) {
        String structName = structNamesByColumn.get(column);
        StructAccessor parent = structName == null ? rows : rows.getStruct(structName);
        if (parent == null || parent.isNull(node.name())) {
            return "";
        }
        if (node instanceof SchemaNode.GroupNode group && columns.findObject(column) != null && !group.isList()) {
            // The fields of a struct are columns of their own.
            return group.isStruct() ? "" : formatMap(group);
        }
        if (!(node instanceof SchemaNode.PrimitiveNode primitive)) {
            return NESTED_VALUE;
        }
        if (primitive.type() == PhysicalType.INT96) {
            return parent.getTimestamp(node.name()).toString();
        }
        Object value = parent.getValue(node.name());
        return value instanceof Number number && Double.isNaN(number.doubleValue())
                ? columns.formatNan(column)
                : formatPrimitive(primitive, value);
    }

    private String formatMap(SchemaNode.GroupNode group) {
        if (!group.isMap()
                || !(group.getMapKey() instanceof SchemaNode.PrimitiveNode keyNode)
                || !(group.getMapValue() instanceof SchemaNode.PrimitiveNode valueNode)) {
            return NESTED_VALUE;
        }
        var text = new StringJoiner(", ", "{", "}");
        for (PqMap.Entry entry : rows.getMap(group.name()).getEntries()) {
            String value = entry.isValueNull() ? "" : formatPrimitive(valueNode, entry.getValue());
            if (!value.isEmpty()) {
                text.add(formatPrimitive(keyNode, entry.getKey()) + "=" + value);
            }
        }
        return text.toString();
    }

    private static String formatPrimitive(SchemaNode.PrimitiveNode primitive, Object decoded) {
        boolean unsigned = primitive.logicalType() instanceof LogicalType.IntType type && !type.isSigned();
        return switch (decoded) {
            case Integer value when unsigned -> Integer.toUnsignedString(value);
            case Long value when unsigned -> Long.toUnsignedString(value);
            case Float value
            when Float.isFinite(value) && Math.abs(value) > MAX_EXACT_FLOAT ->
                // An exponent that replaces digits marks the number as rounded.
                new BigDecimal(value).round(MathContext.DECIMAL32).toString();
            case Float value -> formatDouble(value);
            case Double value -> formatDouble(value);
            case BigDecimal value -> value.stripTrailingZeros().toPlainString();
            case byte[] value -> new String(value, UTF_8);
            case Object value -> value.toString();
        };
    }

    /** The decimal point marks the number as floating point. NaN is a missing value in pandas. */
    private static String formatDouble(double value) {
        if (!Double.isFinite(value)) {
            return Double.isNaN(value) ? "" : Double.toString(value);
        }
        BigDecimal decimal = BigDecimal.valueOf(value);
        return decimal.setScale(Math.max(1, decimal.scale())).toPlainString();
    }

    private static IOException createReadError(Path path, Exception error) {
        Throwable cause = Throwables.getRootCause(error);
        String problem = cause instanceof UnsupportedOperationException
                ? "uses an unsupported feature; rewrite it with the codec snappy, zstd or gzip"
                : "is damaged";
        // The library's advice to add a dependency is for programmers.
        String detail = String.valueOf(cause.getMessage()).replaceFirst(": required library not found.*", "");
        return new IOException("%s: the Parquet file %s (%s)".formatted(path, problem, detail), error);
    }
}
