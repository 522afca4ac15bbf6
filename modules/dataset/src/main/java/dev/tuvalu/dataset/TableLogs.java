package dev.tuvalu.dataset;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses the files of a table whose log selects the current ones, because the others have replaced and deleted rows. */
final class TableLogs {
    /** The logs of Delta Lake, Hudi and Spark's streaming sink. */
    private static final ImmutableList<String> LOG_DIRECTORIES =
            ImmutableList.of("_delta_log", ".hoodie", "_spark_metadata");

    /** The directories of Iceberg and Paimon have ordinary names, so their files identify them. */
    private static final ImmutableMap<String, Pattern> LOG_FILES_BY_DIRECTORY = ImmutableMap.of(
            "metadata", Pattern.compile("(v\\d+|\\d{5,}-.+)(\\.gz)?\\.metadata\\.json(\\.gz)?"),
            "manifest", Pattern.compile("manifest-list-.*"));

    private static final Pattern LOG_FILE_NAME = Pattern.compile(".*\\.metadata\\.json|manifest-list-.*");

    private final Set<Path> checkedDirectories = new HashSet<>();

    /** Checks an existing path and its ancestors, with and without symbolic links resolved. */
    void checkPath(Path path) throws IOException {
        checkAncestors(path.toAbsolutePath().normalize());
        checkAncestors(path.toRealPath());
    }

    /** Checks a file that a directory's listing would add to the input. */
    static void checkEntry(Path entry) throws IOException {
        if (LOG_FILE_NAME.matcher(entry.getFileName().toString()).matches()) {
            throw createError(entry);
        }
    }

    private void checkAncestors(Path path) throws IOException {
        for (Path directory = Files.isDirectory(path) ? path : path.getParent();
                directory != null && checkedDirectories.add(directory);
                directory = directory.getParent()) {
            checkDirectory(directory);
        }
    }

    private static void checkDirectory(Path directory) throws IOException {
        for (String name : LOG_DIRECTORIES) {
            if (Files.exists(directory.resolve(name))) {
                throw createError(directory.resolve(name));
            }
        }
        for (var log : LOG_FILES_BY_DIRECTORY.entrySet()) {
            Path logDirectory = directory.resolve(log.getKey());
            if (Files.isDirectory(logDirectory) && Files.isReadable(logDirectory)) {
                try (Stream<Path> entries = Files.list(logDirectory)) {
                    var logFile = entries.filter(entry -> log.getValue()
                                    .matcher(entry.getFileName().toString())
                                    .matches())
                            .findAny();
                    if (logFile.isPresent()) {
                        throw createError(logFile.get());
                    }
                }
            }
        }
    }

    private static IOException createError(Path log) {
        return new IOException(log
                + " is the log of a table, whose directory also has replaced and deleted rows; export the table's"
                + " current rows as plain files outside that directory");
    }
}
