package dev.tuvalu.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.tuvalu.dataset.reader.Columns;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.input.CloseShieldInputStream;

/** Resolves a command's {@code FILE} arguments: files, directories of part files, and {@code -} for standard input. */
public final class InputFiles {
    private static final Path STANDARD_INPUT = Path.of("-");

    private InputFiles() {}

    /** Replaces each directory with its files and subdirectories in name order, except metadata such as _SUCCESS. */
    public static List<Path> listFiles(List<Path> arguments) throws IOException {
        List<Path> files = new ArrayList<>();
        Set<Path> visitedPaths = new HashSet<>();
        var tableLogs = new TableLogs();
        for (Path argument : arguments) {
            int previousCount = files.size();
            addFiles(argument, files, visitedPaths, tableLogs);
            if (files.size() == previousCount) {
                throw new IOException(argument + ": the directory has no file whose name begins without _ or .");
            }
        }
        return files;
    }

    /** Returns false for standard input and for a pipe. */
    public static boolean isRegularFile(Path file) {
        return !file.equals(STANDARD_INPUT) && Files.isRegularFile(file);
    }

    /** Returns the values of the directories that are named COLUMN=VALUE, as Hive and Spark write them, by normalized column. */
    public static Map<String, String> parsePartitions(Path file) {
        Map<String, String> partitions = new HashMap<>();
        for (Path directory : requireNonNull(file.toAbsolutePath().normalize().getParent())) {
            List<String> parts = Splitter.on('=').limit(2).splitToList(directory.toString());
            if (parts.size() == 2 && isRegularFile(file)) {
                // Only a percent sign before two hexadecimal digits is an escape.
                String value = URLDecoder.decode(
                        parts.get(1).replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
                partitions.put(
                        Columns.normalizeName(parts.getFirst()),
                        value.equals("__HIVE_DEFAULT_PARTITION__") ? "" : value);
            }
        }
        return partitions;
    }

    /** Returns 0 when the size is unknown. */
    public static long getSizeBytes(Path file) {
        return isRegularFile(file) ? file.toFile().length() : 0;
    }

    public static String getDisplayName(Path file) {
        return file.equals(STANDARD_INPUT) ? "standard input" : file.toString();
    }

    public static InputStream openFile(Path file) throws IOException {
        return file.equals(STANDARD_INPUT)
                ? CloseShieldInputStream.wrap(System.in)
                : new FileInputStream(file.toFile());
    }

    private static void addFiles(Path path, List<Path> files, Set<Path> visitedPaths, TableLogs tableLogs)
            throws IOException {
        boolean isDirectory = !path.equals(STANDARD_INPUT) && Files.isDirectory(path);
        if (!path.equals(STANDARD_INPUT) && !Files.exists(path)) {
            throw new NoSuchFileException(path.toString());
        }
        if (!visitedPaths.add(isDirectory || isRegularFile(path) ? path.toRealPath() : path)) {
            throw new IOException(getDisplayName(path) + " occurs twice in the input, so its events would count twice");
        }
        if (isDirectory || isRegularFile(path)) {
            tableLogs.checkPath(path);
        }
        if (!isDirectory) {
            files.add(path);
            return;
        }
        try (Stream<Path> entries = Files.list(path)) {
            for (Path entry : entries.sorted().toList()) {
                String name = entry.getFileName().toString();
                TableLogs.checkEntry(entry);
                if (!name.startsWith("_") && !name.startsWith(".")) {
                    addFiles(entry, files, visitedPaths, tableLogs);
                }
            }
        }
    }
}
