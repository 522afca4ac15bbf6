package dev.tuvalu.storage.bookkeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tuvalu.core.storage.LedgerStore.LedgerLabel;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Stores a ledger's label in BookKeeper's custom metadata. All values are UTF-8 text.
 *
 * <pre>
 * tuvalu.cluster       storage.metadata_root of the cluster that owns the ledger
 * tuvalu.format        1
 * tuvalu.path          the label's path
 * tuvalu.path_version  the label's version, in decimal
 * tuvalu.end           "unproven" if {@link ExhaustiveRecovery} could not prove the ledger's end; otherwise absent
 * </pre>
 */
final class LedgerLabels {
    private static final String CLUSTER_KEY = "tuvalu.cluster";
    private static final String FORMAT_KEY = "tuvalu.format";
    private static final String PATH_KEY = "tuvalu.path";
    private static final String PATH_VERSION_KEY = "tuvalu.path_version";
    private static final String END_KEY = "tuvalu.end";
    private static final String UNPROVEN_END = "unproven";
    private static final String FORMAT = "1";

    private LedgerLabels() {}

    static Map<String, byte[]> encodeLabel(String cluster, LedgerLabel label) {
        return Map.of(
                CLUSTER_KEY, cluster.getBytes(UTF_8),
                FORMAT_KEY, FORMAT.getBytes(UTF_8),
                PATH_KEY, label.path().getBytes(UTF_8),
                PATH_VERSION_KEY, Long.toString(label.pathVersion()).getBytes(UTF_8));
    }

    /** Returns empty for a ledger of another cluster or application. */
    static Optional<LedgerLabel> decodeLabel(String cluster, Map<String, byte[]> metadata) {
        if (!getText(metadata, CLUSTER_KEY).equals(cluster)) {
            return Optional.empty();
        }
        String format = getText(metadata, FORMAT_KEY);
        if (!format.equals(FORMAT)) {
            throw new IllegalArgumentException(
                    "A ledger label has format %s, but this release reads only format %s".formatted(format, FORMAT));
        }
        return Optional.of(
                new LedgerLabel(getText(metadata, PATH_KEY), Long.parseLong(getText(metadata, PATH_VERSION_KEY))));
    }

    static Map<String, byte[]> markEndUnproven(Map<String, byte[]> metadata) {
        var marked = new HashMap<>(metadata);
        marked.put(END_KEY, UNPROVEN_END.getBytes(UTF_8));
        return marked;
    }

    static boolean isEndUnproven(Map<String, byte[]> metadata) {
        return getText(metadata, END_KEY).equals(UNPROVEN_END);
    }

    private static String getText(Map<String, byte[]> metadata, String key) {
        return new String(metadata.getOrDefault(key, new byte[0]), UTF_8);
    }
}
