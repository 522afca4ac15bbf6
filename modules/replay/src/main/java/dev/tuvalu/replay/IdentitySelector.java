package dev.tuvalu.replay;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.dataset.TimestampUnit;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.replay.ReplayIdentity.Projection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the stored replay of an input, which may have had fewer features or another unit of timestamps. Without one the input is a
 * new replay, unless it may repeat the events of another.
 */
final class IdentitySelector {
    /** For a replay without a summary, each possible subset of the features takes a pass over the input. */
    private static final int MAX_FEATURE_SUBSETS = 16;

    private final SortedEvents history;
    private final FileReplayer.Options options;
    private final List<Topology.Feature> features;
    private final List<Integer> allFeatures;

    /** The stored replays, except for those that are known to have another replay ID. */
    private final List<StoredReplay> replays;

    private final long[] sortedSampleHashes;

    /** How often the input has each of those, in the latest pass that found it. */
    private final Multiset<Long> foundSampleHashes = HashMultiset.create();

    IdentitySelector(SortedEvents history, FileReplayer.Options options, SourceList sources) {
        this.history = history;
        this.options = options;
        features = history.getSchema().features();
        allFeatures = IntStream.range(0, features.size()).boxed().toList();
        int replayIdHash = InputSummary.hashName(options.replayId());
        replays = StoredReplay.listReplays(sources.getSourcesList()).stream()
                .filter(replay -> replay.summary().stream().allMatch(summary -> summary.replayIdHash() == replayIdHash))
                .toList();
        sortedSampleHashes = replays.stream()
                .flatMap(replay -> replay.summary().stream())
                .flatMapToLong(InputSummary::streamHashes)
                .sorted()
                .toArray();
    }

    ReplayIdentity selectIdentity() throws IOException {
        var ownProjection = new Projection(allFeatures, null);
        ReplayIdentity own = computeIdentity(ownProjection);
        Optional<StoredReplay> ownReplay = findReplay(own);
        if (ownReplay.filter(StoredReplay::hasEvents).isPresent()) {
            return selectUserFeature(ownProjection, own, ownReplay.get().sources());
        }
        for (Projection projection : listOtherProjections(own)) {
            ReplayIdentity candidate = computeIdentity(projection);
            Optional<StoredReplay> replay = findReplay(candidate);
            if (replay.isPresent() && (ownReplay.isEmpty() || replay.get().hasEvents())) {
                return selectUserFeature(projection, candidate, replay.get().sources());
            }
        }
        if (!options.allowsLostOffsets()) {
            for (StoredReplay replay : replays) {
                checkNoRepetition(replay, own.endOffset());
            }
        }
        return ownReplay.isEmpty()
                ? own
                : selectUserFeature(ownProjection, own, ownReplay.get().sources());
    }

    private Set<Projection> listOtherProjections(ReplayIdentity own) {
        var projections = new LinkedHashSet<Projection>();
        for (StoredReplay replay : replays) {
            if (replay.endOffset() != own.endOffset()) {
                // It is another replay, but its samples are hashes of its own features.
                if (replay.summary().isPresent()) {
                    listFeatureSubsets(replay).forEach(subset -> projections.add(new Projection(subset, null)));
                }
                continue;
            }
            for (List<Integer> subset : listFeatureSubsets(replay)) {
                projections.add(new Projection(subset, null));
                // The first pass has shown whether the input has the samples of a summary with all features.
                if (own.hasNanoseconds()
                        && (replay.summary().isEmpty() || !subset.equals(allFeatures) || overlapsInput(replay))) {
                    Arrays.stream(TimestampUnit.values())
                            .forEach(unit -> projections.add(new Projection(subset, unit)));
                }
            }
        }
        projections.remove(new Projection(allFeatures, null));
        return projections;
    }

    /** Lists the features that {@code replay} may have had. A restore only adds features. */
    private List<List<Integer>> listFeatureSubsets(StoredReplay replay) {
        if (replay.featureCount() > features.size()) {
            return List.of();
        }
        if (replay.summary().isPresent()) {
            List<Integer> hashes = replay.summary().get().featureHashes();
            return List.of(allFeatures.stream()
                    .filter(index -> hashes.contains(
                            InputSummary.hashName(features.get(index).getName())))
                    .toList());
        }
        var subsets = new ArrayList<>(List.of(allFeatures.subList(0, replay.featureCount())));
        if (!hasTooManySubsets(replay)) {
            Sets.combinations(ImmutableSet.copyOf(allFeatures), replay.featureCount())
                    .forEach(subset -> subsets.add(List.copyOf(subset)));
        }
        return subsets;
    }

    private boolean hasTooManySubsets(StoredReplay replay) {
        return replay.featureCount() < features.size()
                && LongMath.binomial(features.size(), replay.featureCount()) > MAX_FEATURE_SUBSETS;
    }

    private boolean overlapsInput(StoredReplay replay) {
        return replay.summary()
                .filter(summary -> summary.overlapsInput(replay.getSentOffset(), foundSampleHashes))
                .isPresent();
    }

    private void checkNoRepetition(StoredReplay replay, long endOffset) throws IOException {
        if (overlapsInput(replay)) {
            throw new IOException(
                    ("No event was sent. This input differs from that of the %s replay %s, but has events that it has saved."
                                    + " Replay the unchanged input, or only the other events, or pass a new --replay-id to train all events again")
                            .formatted(replay.isFinished() ? "finished" : "unfinished", replay.prefix()));
        }
        if (replay.summary().isEmpty()
                && replay.endOffset() == endOffset
                && replay.hasEvents()
                && (!replay.isFinished() || hasTooManySubsets(replay))) {
            throw new IOException(
                    ("No event was sent. The replay %s has as many events as this input, and the cluster cannot tell whether"
                                    + " it has saved some of them. If it has not, pass --allow-lost-offsets")
                            .formatted(replay.prefix()));
        }
    }

    /** A replay keeps the stripes with which it started, also under another release or another responsive feature. The stored checksum identifies them. */
    private ReplayIdentity selectUserFeature(Projection projection, ReplayIdentity preferred, List<Source> sources)
            throws IOException {
        List<Integer> userFeatures = ReplayIdentity.listUserFeatures(features, projection.features());
        List<Integer> checksums = sources.stream()
                .filter(source -> source.hasEpoch() && source.getOffset() > 0)
                .map(Source::getEpoch)
                .toList();
        if (checksums.isEmpty()
                && preferred.userFeature() != ReplayIdentity.findFirstSingleId(features, projection.features())
                && sources.stream()
                                .mapToLong(source -> Math.max(source.getOffset(), ReplayIdentity.FIRST_OFFSET))
                                .distinct()
                                .count()
                        > 1) {
            throw new IOException(
                    "No event was sent. \"tuvalu sources --set\" has given this replay's sources different offsets, and their events depend on"
                            + " the release that started it. Set all of them to one offset");
        }
        if (checksums.isEmpty() || checksums.contains(preferred.orderChecksum())) {
            return preferred;
        }
        for (int userFeature : userFeatures.subList(1, userFeatures.size())) {
            ReplayIdentity candidate = computeIdentity(projection, userFeature);
            if (checksums.contains(candidate.orderChecksum())) {
                return candidate;
            }
        }
        // ReplayOffsets refuses this one, unless the replay is finished.
        return preferred;
    }

    private Optional<StoredReplay> findReplay(ReplayIdentity identity) {
        return replays.stream()
                .filter(replay -> identity.sourceNames().stream().anyMatch(name -> name.startsWith(replay.prefix())))
                .findFirst();
    }

    private ReplayIdentity computeIdentity(Projection projection) throws IOException {
        return computeIdentity(
                projection,
                ReplayIdentity.listUserFeatures(features, projection.features()).getFirst());
    }

    private ReplayIdentity computeIdentity(Projection projection, int userFeature) throws IOException {
        Multiset<Long> passHashes = HashMultiset.create();
        ReplayIdentity identity =
                ReplayIdentity.computeIdentity(history, options.replayId(), projection, userFeature, hash -> {
                    if (Arrays.binarySearch(sortedSampleHashes, hash) >= 0) {
                        passHashes.add(hash);
                    }
                });
        passHashes.forEachEntry(foundSampleHashes::setCount);
        return identity;
    }
}
