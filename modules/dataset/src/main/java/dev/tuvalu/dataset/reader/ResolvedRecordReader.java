package dev.tuvalu.dataset.reader;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds the values in the names of a file's directories to its records, and empties the texts that stand for null. */
record ResolvedRecordReader(RecordReader reader, Map<Integer, String> partitionValues, Set<String> nullTexts)
        implements RecordReader {
    @Override
    public boolean readRecord() throws IOException {
        return reader.readRecord();
    }

    @Override
    public @Nullable String getValue(int column) {
        String value = reader.getValue(column);
        value = value == null ? partitionValues.get(column) : value;
        return value == null ? null : resolveNull(value);
    }

    @Override
    public @Nullable List<String> getElements(int column) {
        List<String> elements = reader.getElements(column);
        return elements == null ? null : Lists.transform(elements, this::resolveNull);
    }

    @Override
    public String describeLocation(int column) {
        return reader.describeLocation(column);
    }

    @Override
    public List<String> getColumnNames() {
        return reader.getColumnNames();
    }

    @Override
    public @Nullable String getTextAt(int position) {
        String text = reader.getTextAt(position);
        return text == null ? null : resolveNull(text);
    }

    @Override
    public boolean omitsNullColumns() {
        return reader.omitsNullColumns();
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }

    private String resolveNull(String text) {
        return nullTexts.contains(text) ? "" : text;
    }
}
