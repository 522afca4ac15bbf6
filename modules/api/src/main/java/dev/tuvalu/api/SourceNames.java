package dev.tuvalu.api;

import dev.tuvalu.api.v1.Source;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Older stored formats have only the fingerprint of a source, which stands for its name until its next batch. */
public final class SourceNames {
    /** The pseudo-source whose removal ends the refusal of batches after a loss of fingerprints. */
    public static final String LOST_FINGERPRINTS_MARKER = "#fingerprints-lost";

    private static final String LOST_OFFSETS_PREFIX = "#offsets-lost-before/";

    private static final Pattern PLACEHOLDER = Pattern.compile("#[0-9a-f]{32}");

    private static final Pattern UNKNOWN_OFFSETS_MARKER =
            Pattern.compile("#offsets-(?:unknown|lost)-before/(\\d{1,12})");

    private static final String HOLD_PREFIX = "#hold/";

    private SourceNames() {}

    /** Returns whether an earlier release stored this pseudo-source to pause all sources during a snapshot. It has no effect. */
    public static boolean isLegacyHold(String name) {
        return name.startsWith(HOLD_PREFIX);
    }

    public static boolean isReplaySource(String name) {
        return name.startsWith(ReplayGap.SOURCE_PREFIX);
    }

    /** Returns the pseudo-source that records the restore of a snapshot without offsets. */
    public static Source createUnknownOffsetsMarker(Instant snapshotTime) {
        return Source.newBuilder()
                .setName("#offsets-unknown-before/" + (snapshotTime.getEpochSecond() + 1))
                .build();
    }

    /** Returns the pseudo-source that records a repair which lost or removed offsets. */
    public static String formatLostOffsetsMarker(Instant repairTime) {
        return LOST_OFFSETS_PREFIX + (repairTime.getEpochSecond() + 1);
    }

    public static boolean isLostOffsetsMarker(String name) {
        return name.startsWith(LOST_OFFSETS_PREFIX);
    }

    /** Returns whether the pseudo-source records a repair or a restore. */
    public static boolean isMarker(String name) {
        return name.equals(LOST_FINGERPRINTS_MARKER)
                || UNKNOWN_OFFSETS_MARKER.matcher(name).matches();
    }

    /** Returns whether {@code name} is a placeholder or a pseudo-source, which no batch may have as its source. */
    public static boolean isReserved(String name) {
        return isPlaceholder(name) || isLegacyHold(name) || isMarker(name) || isLostOffsetsMarker(name);
    }

    /** Returns a time before which the model may have trained records of sources that have no offset. */
    public static Optional<Instant> findUnknownOffsetsTime(Collection<Source> sources) {
        return sources.stream()
                .map(source -> UNKNOWN_OFFSETS_MARKER.matcher(source.getName()))
                .filter(Matcher::matches)
                .map(marker -> Instant.ofEpochSecond(Long.parseLong(marker.group(1))))
                .max(Comparator.naturalOrder());
    }

    public static String formatPlaceholder(Fingerprint fingerprint) {
        return "#%016x%016x".formatted(fingerprint.high(), fingerprint.low());
    }

    public static boolean isPlaceholder(String name) {
        return PLACEHOLDER.matcher(name).matches();
    }

    /** Returns whether an update of the source {@code name} is stored in {@code partition}. */
    public static boolean isUpdatedInPartition(String name, int partition, int partitionCount) {
        return isPlaceholder(name)
                || isLostOffsetsMarker(name)
                || RoutingHash.computeForSource(name).selectPartition(partitionCount) == partition;
    }

    /** Returns the same value for a name and for its placeholder. */
    public static Fingerprint getFingerprint(String name) {
        return isPlaceholder(name)
                ? new Fingerprint(
                        HexFormat.fromHexDigitsToLong(name, 1, 17), HexFormat.fromHexDigitsToLong(name, 17, 33))
                : Fingerprint.computeForSource(name);
    }

    /** A source with a name supersedes one with its placeholder. */
    public static Map<Fingerprint, Source> indexSources(List<Source> sources) {
        return sources.stream()
                .collect(Collectors.toMap(
                        source -> getFingerprint(source.getName()),
                        source -> source,
                        (first, second) -> isPlaceholder(first.getName()) ? second : first));
    }
}
