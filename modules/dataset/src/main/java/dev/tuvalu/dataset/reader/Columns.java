package dev.tuvalu.dataset.reader;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.dataset.InvalidRowException;
import dev.tuvalu.dataset.parser.IdParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The distinct columns that are read from every file. A column is referenced by its index here, not in a file. */
public final class Columns {
    private static final int MAX_LISTED_NAMES = 30;

    /** Digits with a comma, or with several points. */
    private static final Pattern LOCALIZED_NUMBER = Pattern.compile("[+-]?\\d+(?:,|\\.\\d+[.,])\\d[\\d.,]*");

    private final List<String> names = new ArrayList<>();
    private final Map<String, String> requiredNamesByField = new LinkedHashMap<>();

    /** Every file must have at least one of these, unless the list is empty. */
    private final List<String> alternativeNames = new ArrayList<>();

    private final List<ObjectiveColumns> objects = new ArrayList<>();

    /** The names of labels and weights that belong to no objective. */
    private final Set<String> unknownNames = new LinkedHashSet<>();

    private Predicate<String> isWeightName = _ -> false;

    private final Set<Integer> numericColumns = new HashSet<>();
    private final Set<Integer> labelColumns = new HashSet<>();

    /** The columns whose values are in the names of the current file's directories. */
    private Set<String> partitionNames = Set.of();

    /** Column and action names match in any letter case, and with spaces in place of underscores. */
    public static String normalizeName(String name) {
        return name.strip().toLowerCase(Locale.ROOT).replace(' ', '_');
    }

    public static String formatNames(List<String> names) {
        return names.stream()
                .limit(MAX_LISTED_NAMES)
                .map(ErrorMessages::quoteValue)
                .collect(joining(", ", "[", names.size() > MAX_LISTED_NAMES ? ", ...]" : "]"));
    }

    /** Adds a column that every file must have, as the source of {@code field}, and returns its index. */
    public int addRequiredColumn(String field, String name) {
        requiredNamesByField.put(field, normalizeName(name));
        return addOptionalColumn(name);
    }

    /** A column that {@code columnNames} names is always required. */
    public int addColumn(String field, boolean optional, Map<String, String> columnNames) {
        return optional && !columnNames.containsKey(field)
                ? addOptionalColumn(field)
                : addRequiredColumn(field, columnNames.getOrDefault(field, field));
    }

    /** Makes a required column unnecessary in a file that has another column of this group. */
    public void addAlternative(int column) {
        alternativeNames.add(names.get(column));
    }

    public int addOptionalColumn(String name) {
        if (findColumn(name) < 0) {
            names.add(normalizeName(name));
        }
        return findColumn(name);
    }

    /** Makes the readers take the fields of the object, if that is read, as the values of their columns. */
    public void addObject(ObjectiveColumns object) {
        if (object.objectColumn() >= 0) {
            objects.add(object);
        }
    }

    /** Sets the test for the normalized name of an unused column that looks like an objective's weight. */
    public void setWeightNameFilter(Predicate<String> filter) {
        isWeightName = filter;
    }

    /** Records a field of {@code object} that names no objective. */
    public void recordUnknownField(ObjectiveColumns object, String fieldName) {
        String name = normalizeName(fieldName);
        if (!object.columnsByObjective().containsKey(name)) {
            recordUnusedColumn(object.objectName() + "." + name);
        }
    }

    /** Records the normalized name of an unused column if it looks like a label or a weight. */
    void recordUnusedColumn(String name) {
        if (unknownNames.size() <= MAX_LISTED_NAMES
                && (isWeightName.test(name)
                        || objects.stream().anyMatch(object -> name.startsWith(object.objectName() + ".")))) {
            unknownNames.add(name);
        }
    }

    List<String> listUnknownNames() {
        return List.copyOf(unknownNames);
    }

    /** Returns the object of {@code column}, or null if it is an ordinary column. */
    @Nullable
    ObjectiveColumns findObject(int column) {
        return objects.stream()
                .filter(object -> object.objectColumn() == column)
                .findFirst()
                .orElse(null);
    }

    /** Lets the next file lack the columns of {@code partitions}, and returns their values by column. */
    Map<Integer, String> startFile(Map<String, String> partitions) {
        partitionNames = partitions.keySet();
        return partitionNames.stream()
                .filter(names::contains)
                .collect(Collectors.toMap(names::indexOf, partitions::get));
    }

    /** Throws unless each key of {@code columnNames} is one of {@code fields}, and only {@code ignorableFields} have no name. */
    public static void checkColumnNames(
            Map<String, String> columnNames, List<String> fields, Set<String> ignorableFields) {
        columnNames.forEach((field, name) -> {
            checkArgument(
                    fields.contains(field),
                    "--column names %s; expected one of %s",
                    ErrorMessages.quoteValue(field),
                    fields);
            checkArgument(
                    ignorableFields.contains(field) || !name.isBlank(), "--column %s= lacks the column's name", field);
        });
    }

    /** Converts an error whose message completes a sentence about the value of {@code column}. */
    public InvalidRowException createRowError(RecordReader record, int column, IllegalArgumentException error) {
        String value = record.getValue(column);
        String problem = value == null || value.isBlank()
                ? "the value is missing"
                : (record.getElements(column) == null ? ErrorMessages.quoteValue(value.strip()) : "the list") + " "
                        + error.getMessage();
        if (value == null && !findMissingNames(record.getColumnNames()).isEmpty()) {
            problem += "; the record " + describeMissingColumns(record.getColumnNames());
        } else if (value != null && IdParser.NULL_MARKERS.contains(value)) {
            problem += "; --null TEXT reads it as a missing value";
        } else if (value != null
                && holdsNumbers(column)
                && LOCALIZED_NUMBER.matcher(value.strip()).matches()) {
            problem += "; it has a decimal comma or a thousands separator, so export numbers in the form 1234.5";
        }
        return new InvalidRowException(record.describeLocation(column) + " (" + getName(column) + "): " + problem);
    }

    /** Marks the column of a weight or of a feature's number. */
    public void markAsNumeric(int column) {
        numericColumns.add(column);
    }

    /** Marks the column of an objective's label. */
    public void markAsLabel(int column) {
        labelColumns.add(column);
    }

    boolean holdsNumbers(int column) {
        return numericColumns.contains(column) || labelColumns.contains(column);
    }

    /** Returns the text of a floating-point NaN. In pandas it is a missing value, but as a weight or a feature's number it is an error. */
    String formatNan(int column) {
        return numericColumns.contains(column) ? "NaN" : "";
    }

    int getCount() {
        return names.size();
    }

    public String getName(int column) {
        return names.get(column);
    }

    /** Returns the index of the named column, or -1 when it is not read. */
    public int findColumn(String name) {
        return names.indexOf(resolveName(name));
    }

    /** A flattened object has a column such as labels.NAME for the objective NAME. */
    private String resolveName(String name) {
        String normalizedName = normalizeName(name);
        for (ObjectiveColumns object : objects) {
            String prefix = object.objectName() + ".";
            if (normalizedName.startsWith(prefix) && !names.contains(normalizedName)) {
                int column = object.columnsByObjective().getOrDefault(normalizedName.substring(prefix.length()), -1);
                return column < 0 ? normalizedName : names.get(column);
            }
        }
        return normalizedName;
    }

    List<String> findMissingNames(List<String> header) {
        List<String> normalizedHeader = Stream.concat(header.stream().map(this::resolveName), partitionNames.stream())
                .toList();
        return requiredNamesByField.values().stream()
                .filter(name -> alternativeNames.contains(name)
                        ? Collections.disjoint(alternativeNames, normalizedHeader)
                        : !normalizedHeader.contains(name))
                .toList();
    }

    /** Returns each column's position in {@code header}, or -1 for an absent optional column. */
    int[] findPositions(List<String> header, String headerLocation) throws IOException {
        if (!findMissingNames(header).isEmpty()) {
            throw new IOException(headerLocation + " " + describeMissingColumns(header));
        }
        List<String> normalizedHeader = header.stream().map(this::resolveName).toList();
        for (String name : names) {
            if (normalizedHeader.indexOf(name) != normalizedHeader.lastIndexOf(name)) {
                throw new IOException("%s has the column \"%s\" more than once".formatted(headerLocation, name));
            }
        }
        return names.stream().mapToInt(normalizedHeader::indexOf).toArray();
    }

    /** Returns the predicate of a sentence about a header that lacks a required column. */
    String describeMissingColumns(List<String> header) {
        List<String> missingNames = findMissingNames(header);
        String field = requiredNamesByField.entrySet().stream()
                .filter(entry -> missingNames.contains(entry.getValue()))
                .findFirst()
                .orElseThrow()
                .getKey();
        return "lacks the columns %s; it has %s; select a column with --column %s=NAME"
                .formatted(missingNames, formatNames(header), field);
    }
}
