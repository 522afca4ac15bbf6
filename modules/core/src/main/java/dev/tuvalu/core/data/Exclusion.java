package dev.tuvalu.core.data;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** One element of {@code SourceRange.excluded_offsets}, with its element of {@code excluded_checksums}. */
public record Exclusion(long offset, int checksum) {
    /** The checksum that matches every record at its offset. */
    public static final int WILDCARD_CHECKSUM = 0;

    /** Requires that {@code checksums} is empty, or has one element per offset. */
    public static List<Exclusion> zipLists(List<Long> offsets, List<Integer> checksums) {
        return IntStream.range(0, offsets.size())
                .mapToObj(index -> new Exclusion(
                        offsets.get(index), checksums.isEmpty() ? WILDCARD_CHECKSUM : checksums.get(index)))
                .toList();
    }

    public static List<Long> listOffsets(Collection<Exclusion> exclusions) {
        return exclusions.stream().map(Exclusion::offset).toList();
    }

    /** Returns an empty list if all are wildcards. */
    public static List<Integer> listChecksums(Collection<Exclusion> exclusions) {
        return exclusions.stream().allMatch(exclusion -> exclusion.checksum == WILDCARD_CHECKSUM)
                ? List.of()
                : exclusions.stream().map(Exclusion::checksum).toList();
    }

    /** Returns whether {@code exclusions} has this one, or a wildcard for its offset. */
    public boolean isCoveredBy(Set<Exclusion> exclusions) {
        return exclusions.contains(this) || exclusions.contains(new Exclusion(offset, WILDCARD_CHECKSUM));
    }
}
