package dev.tuvalu.dataset;

import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Extracts named fields from the records of one file format. Fields are referenced by their index in the name list. */
interface RecordReader {
    /** Advances to the next record that is not empty; returns false at the end of the file. */
    boolean readRecord() throws IOException;

    /** Returns the field's text in the current record, or null when the record does not have it. */
    @Nullable
    String getValue(int field);

    /** Returns the line and column of the field in the current record, for an error message. */
    String describeLocation(int field);

    /** Column and action names match in any letter case, and with spaces in place of underscores. */
    static String normalizeName(String name) {
        return name.strip().toLowerCase(Locale.ROOT).replace(' ', '_');
    }
}
