package dev.tuvalu.api;

import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Offsets of a replay's source whose events a repair has lost, although that source has passed them. The repair stores each gap as
 * a source of its own at offset 0, which a repeated replay advances to {@code endOffset}. That source can have gaps too.
 * A Kafka partition has such gaps as well, and its consumer fails until they are removed.
 *
 * @param isUncertain whether some shard may have trained some of those events
 */
public record ReplayGap(String parentName, long startOffset, long endOffset, boolean isUncertain) {
    /** The start of the name of every source of a replay. */
    public static final String SOURCE_PREFIX = "replay/";

    private static final Pattern PARENT_NAME = Pattern.compile("replay/.+|kafka/[^/]+/\\d+/.+", Pattern.DOTALL);

    private static final Pattern NAME =
            Pattern.compile("(" + PARENT_NAME + ")/(uncertain-)?gap/(\\d{1,18})-(\\d{1,18})/\\d+", Pattern.DOTALL);

    /** Returns whether the sender of that source reads its gaps. */
    public static boolean canHaveGaps(String sourceName) {
        return PARENT_NAME.matcher(sourceName).matches();
    }

    public static Optional<ReplayGap> parseName(String sourceName) {
        return Optional.of(NAME.matcher(sourceName))
                .filter(Matcher::matches)
                .map(name -> new ReplayGap(
                        name.group(1),
                        Long.parseLong(name.group(3)),
                        Long.parseLong(name.group(4)),
                        name.group(2) != null));
    }

    /** Returns the gap that replaces this one once its source's offset is lost. */
    public ReplayGap markUncertain() {
        return new ReplayGap(parentName, startOffset, endOffset, true);
    }

    /** The name ends with the lowest nonce that routes it to the partition of its parent, and makes it differ from {@code usedNames}. */
    public String formatName(int partitionCount, Set<String> usedNames) {
        String prefix = parentName + (isUncertain ? "/uncertain-gap/" : "/gap/") + startOffset + "-" + endOffset + "/";
        int partition = RoutingHash.computeForSource(parentName).selectPartition(partitionCount);
        return IntStream.iterate(0, nonce -> nonce + 1)
                .mapToObj(nonce -> prefix + nonce)
                .filter(name -> RoutingHash.computeForSource(name).selectPartition(partitionCount) == partition)
                .filter(name -> !usedNames.contains(name))
                .findFirst()
                .orElseThrow();
    }
}
