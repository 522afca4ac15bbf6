package dev.tuvalu.replay;

import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.v1.Source;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The stripes that a cluster has of one {@link ReplayIdentity}.
 *
 * @param prefix the common start of the sources' names
 * @param summary absent if release 0.2.0 has started the replay, or if its first source was removed or set back
 */
record StoredReplay(
        String prefix, long endOffset, int featureCount, List<Source> sources, Optional<InputSummary> summary) {
    private static final Pattern STRIPE_NAME =
            Pattern.compile("(" + ReplayGap.SOURCE_PREFIX + "\\d{1,18}/\\d{1,3}/[0-9a-f]{32}/)\\d+-\\d+");

    static List<StoredReplay> listReplays(List<Source> sources) {
        var stripesByPrefix = new LinkedHashMap<String, List<Source>>();
        for (Source source : sources) {
            Matcher name = STRIPE_NAME.matcher(source.getName());
            if (name.matches()) {
                stripesByPrefix
                        .computeIfAbsent(name.group(1), _ -> new ArrayList<>())
                        .add(source);
            }
        }
        return stripesByPrefix.entrySet().stream()
                .map(entry -> fromStripes(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns the offset from which no event was saved. */
    long getSentOffset() {
        return sources.stream().mapToLong(Source::getOffset).max().orElseThrow();
    }

    boolean hasEvents() {
        return getSentOffset() > ReplayIdentity.FIRST_OFFSET;
    }

    boolean isFinished() {
        return sources.stream().allMatch(source -> source.getOffset() >= endOffset);
    }

    private static StoredReplay fromStripes(String prefix, List<Source> stripes) {
        String[] fields = prefix.split("/", -1);
        return new StoredReplay(
                prefix,
                Long.parseLong(fields[1]),
                Integer.parseInt(fields[2]),
                stripes,
                stripes.stream()
                        .flatMap(source -> InputSummary.decodeState(source.getState()).stream())
                        .findFirst());
    }
}
