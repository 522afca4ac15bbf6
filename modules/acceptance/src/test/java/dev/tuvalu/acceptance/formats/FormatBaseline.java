package dev.tuvalu.acceptance.formats;

import com.google.common.base.Joiner;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** The recorded {@link FormatInventory} of one cluster version: a line with its status, and then a key and a value per line. */
record FormatBaseline(int version, boolean isReleased, SortedMap<String, String> entries) {
    private static final String RELEASED = "released";
    private static final String UNRELEASED = "unreleased";

    /** A version without a file is unreleased and empty. */
    static FormatBaseline readFile(int version) throws IOException {
        List<String> lines =
                Files.exists(getFile(version)) ? Files.readAllLines(getFile(version)) : List.of(UNRELEASED);
        var entries = new TreeMap<String, String>();
        for (String line : lines.subList(1, lines.size())) {
            int separator = line.indexOf(' ');
            entries.put(line.substring(0, separator), line.substring(separator + 1));
        }
        return new FormatBaseline(version, !lines.getFirst().equals(UNRELEASED), entries);
    }

    void writeFile() throws IOException {
        Files.createDirectories(getFile(version).getParent());
        Files.writeString(
                getFile(version),
                (isReleased ? RELEASED : UNRELEASED) + "\n"
                        + Joiner.on('\n').withKeyValueSeparator(' ').join(entries) + "\n");
    }

    /**
     * Lists the differences of {@code build} that nothing else verifies. If a later version exists, the build may add fields,
     * constants and calls, because {@link FormatGateTest} checks that it does not use them at this version.
     */
    List<String> listViolations(Map<String, String> build, boolean hasLaterVersion) {
        List<String> violations = new ArrayList<>();
        for (String key : new TreeSet<>(Sets.union(entries.keySet(), build.keySet()))) {
            boolean isPermitted = hasLaterVersion && !entries.containsKey(key) && isMessageKey(key);
            if (!isPermitted && !Objects.equals(entries.get(key), build.get(key))) {
                violations.add("%s was %s, and is %s"
                        .formatted(key, entries.getOrDefault(key, "absent"), build.getOrDefault(key, "absent")));
            }
        }
        return violations;
    }

    /** Returns this baseline with all of {@code build} if it is unreleased, and otherwise with only its {@code compatibleKeys}. */
    FormatBaseline updateEntries(SortedMap<String, String> build, List<String> compatibleKeys) {
        var updated = new TreeMap<>(isReleased ? entries : build);
        compatibleKeys.forEach(key -> updated.compute(key, (_, _) -> build.get(key)));
        return new FormatBaseline(version, isReleased, updated);
    }

    static boolean isMessageKey(String key) {
        return key.matches("(field|enum|call):.*");
    }

    private static Path getFile(int version) {
        return FormatInventory.ROOT.resolve(
                "modules/acceptance/src/test/resources/formats/version-%d.txt".formatted(version));
    }
}
