package dev.tuvalu.dataset.reader;

import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.InvalidRowException;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.Progress;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Passes each record of the input's files to a consumer, and refuses or counts the invalid ones. Used for one pass. */
public final class InputScanner {
    public interface RecordConsumer {
        /** {@code rowNumber} is the record's position in the whole input, from 1 */
        void acceptRecord(RecordReader record, long rowNumber) throws IOException;
    }

    private final RecordType type;
    private final InputOptions options;
    private final Notices notices;
    private final ColumnUsage usage;
    private @Nullable InvalidRowException firstError;
    private long rowCount;
    private long invalidCount;

    public InputScanner(RecordType type, InputOptions options, Notices notices) {
        this.type = type;
        this.options = options;
        this.notices = notices;
        this.usage = new ColumnUsage(type, notices);
    }

    /** Returns the number of rows, the invalid ones included. */
    public long scanFiles(List<Path> files, RecordConsumer consumer) throws IOException {
        boolean hasContent = false;
        long totalBytes = files.stream().mapToLong(InputFiles::getSizeBytes).sum();
        try (var progress = new Progress("Reading", totalBytes, " KiB", 1024)) {
            var readers = new RecordReaderFactory(type, options, notices, progress);
            for (Path file : files) {
                long previousRowCount = rowCount;
                Map<Integer, String> partitionValues = type.getColumns().startFile(InputFiles.parsePartitions(file));
                try (InputStream bytes = InputFiles.openFile(file);
                        RecordReader records = readers.openReader(file, bytes)) {
                    if (records != null) {
                        hasContent = true;
                        var numbers = new AmbiguousNumbers(
                                type.getColumns(), options.values().nullTexts(), notices);
                        scanRecords(
                                new ResolvedRecordReader(
                                        records,
                                        partitionValues,
                                        options.values().nullTexts()),
                                numbers,
                                consumer);
                        numbers.finishFile(records instanceof DelimitedRecordReader text
                                && text.getDelimiter().equals(";"));
                    }
                }
                usage.finishFile(InputFiles.getDisplayName(file));
                type.finishFile();
                for (int column : partitionValues.keySet()) {
                    String name = type.getColumns().getName(column);
                    notices.recordOccurrence(
                            "files whose directory supplies the %s of rows without that column".formatted(name),
                            () -> file.toAbsolutePath().normalize().toString());
                }
                if (rowCount == previousRowCount) {
                    notices.recordOccurrence("files without rows", () -> InputFiles.getDisplayName(file));
                }
            }
        }
        if (!hasContent) {
            throw new IOException(InputFiles.getDisplayName(files.getFirst()) + " is empty");
        }
        if (firstError != null) {
            if (invalidCount == rowCount) {
                throw new IOException(
                        "all %d rows are invalid; the first is %s".formatted(rowCount, firstError.getMessage()));
            }
            notices.addStatement(
                    "skipped invalid rows: %d; the first is %s".formatted(invalidCount, firstError.getMessage()));
        }
        usage.finishInput();
        type.finishInput();
        return rowCount;
    }

    private void scanRecords(RecordReader records, AmbiguousNumbers numbers, RecordConsumer consumer)
            throws IOException {
        while (true) {
            try {
                if (!records.readRecord()) {
                    return;
                }
                usage.addRecord(records);
                consumer.acceptRecord(records, rowCount + 1);
                numbers.addRecord(records);
            } catch (InvalidRowException error) {
                if (!options.skipInvalid()) {
                    throw new IOException(error.getMessage() + "; --skip-invalid skips such rows", error);
                }
                firstError = firstError == null ? error : firstError;
                invalidCount++;
            }
            rowCount++;
        }
    }
}
