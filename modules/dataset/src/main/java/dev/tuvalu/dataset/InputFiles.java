package dev.tuvalu.dataset;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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
        for (Path argument : arguments) {
            int previousCount = files.size();
            addFiles(argument, files, visitedPaths);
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

    /** Returns 0 when the size is unknown. */
    static long getSizeBytes(Path file) {
        return isRegularFile(file) ? file.toFile().length() : 0;
    }

    static String getDisplayName(Path file) {
        return file.equals(STANDARD_INPUT) ? "standard input" : file.toString();
    }

    static InputStream openFile(Path file) throws IOException {
        return file.equals(STANDARD_INPUT)
                ? CloseShieldInputStream.wrap(System.in)
                : new FileInputStream(file.toFile());
    }

    private static void addFiles(Path path, List<Path> files, Set<Path> visitedPaths) throws IOException {
        boolean isDirectory = !path.equals(STANDARD_INPUT) && Files.isDirectory(path);
        if (!path.equals(STANDARD_INPUT) && !Files.exists(path)) {
            throw new NoSuchFileException(path.toString());
        }
        if (!visitedPaths.add(isDirectory || isRegularFile(path) ? path.toRealPath() : path)) {
            throw new IOException(getDisplayName(path) + " occurs twice in the input, so its events would count twice");
        }
        if (!isDirectory) {
            files.add(path);
            return;
        }
        try (Stream<Path> entries = Files.list(path)) {
            for (Path entry : entries.sorted().toList()) {
                String name = entry.getFileName().toString();
                if (!name.startsWith("_") && !name.startsWith(".")) {
                    addFiles(entry, files, visitedPaths);
                }
            }
        }
    }
}
