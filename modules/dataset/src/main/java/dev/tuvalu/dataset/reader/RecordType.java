package dev.tuvalu.dataset.reader;

import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What a {@link RecordReader} must know about the records of its file: events, or the rows of an import. */
public interface RecordType {
    Columns getColumns();

    /** Tests whether text that a reader would pass over, given by column, is a record. */
    boolean isRecord(IntFunction<@Nullable String> values);

    /** Tests whether text, given by column, has a valid action or label. */
    default boolean hasLabel(IntFunction<@Nullable String> values) {
        return false;
    }

    /** Returns the columns of which any one suffices to label a record. */
    default List<Integer> listLabelColumns() {
        return List.of();
    }

    /** Tests, after the last file, whether a file's kind explains that it lacks {@code column}, so that no renaming is assumed. */
    default boolean isAbsenceExpected(int column, IntPredicate fileHasColumn) {
        return false;
    }

    /** Checks what only all values of the file show. */
    void finishFile() throws IOException;

    /** Checks what only all values of the input show. */
    void finishInput() throws IOException;
}
