package dev.tuvalu.dataset.reader;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Extracts the text of the {@link Columns} from the records of one file. It interprets no value. */
public interface RecordReader extends Closeable {
    /** The text of a value that is neither a number nor a string. */
    String NESTED_VALUE = "<list, map or struct>";

    /**
     * Advances to the next record that is not empty; returns false at the end of the file.
     *
     * @throws InvalidRowException if the record is malformed, but the next one can be read
     */
    boolean readRecord() throws IOException;

    /** Returns the text of a column in the current record, or null when the record does not have it. */
    @Nullable
    String getValue(int column);

    /** Returns the text of each element if the column's value is an array of the file's format, and otherwise null. */
    default @Nullable List<String> getElements(int column) {
        return null;
    }

    /** Returns the file and the position of a column in the current record, for a message. */
    String describeLocation(int column);

    /** Returns the names of the current record's columns as the file spells them, including the unused ones. */
    List<String> getColumnNames();

    /** Returns the text of the unused column at {@code position} in {@link #getColumnNames}, or null if it is not read. */
    default @Nullable String getTextAt(int position) {
        return null;
    }

    /** Tests whether the format lets a record omit the name of a column in which it has no value. */
    default boolean omitsNullColumns() {
        return false;
    }
}
