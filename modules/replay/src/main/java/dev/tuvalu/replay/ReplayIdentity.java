package dev.tuvalu.replay;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableDoubleArray;
import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives the sources of a replay from its rows. Clusters and snapshots store the result, so a change of any hash or
 * constant here would train a resumed replay twice.
 *
 * <p>The rows of {@link SortedEvents#forEachRow} have the offsets from {@link #FIRST_OFFSET} on. Each belongs to one of
 * up to {@link #MAX_STRIPE_COUNT} stripes, and each stripe is a source named {@code
 * replay/END_OFFSET/FEATURE_COUNT/HASH/STRIPE-NONCE}. {@code HASH} covers the replay ID and the multiset of the rows, so
 * it depends neither on the files' names, format and order nor on the cluster's actions and partitions.
 *
 * @param orderChecksum covers the order of the rows and their stripes, on which the meaning of an offset depends
 * @param firstTimestampMillis {@link Long#MIN_VALUE} if the rows have no timestamps
 * @param userFeature the index of the feature whose ID selects a row's stripe, or -1
 */
record ReplayIdentity(
        List<String> sourceNames, long endOffset, int orderChecksum, long firstTimestampMillis, int userFeature) {
    /** Offset 0 belongs to the batch that starts a source. */
    static final long FIRST_OFFSET = 1;

    private static final int MAX_STRIPE_COUNT = 8;

    /** A small replay uses fewer of the cluster's limited sources. */
    private static final int ROWS_PER_STRIPE = 25_000;

    /** Stripes with consecutive routing hashes modulo this number divide evenly among any divisor of it as partitions. */
    private static final int ROUTING_MODULUS = 3 * 5 * 7 * 16;

    /**
     * Lists the values of {@code userFeature} with which a replay of {@code features} can have been started. A new one uses the first: the user of the
     * reaction to skips, or else that of {@link #findFirstSingleId}.
     */
    static List<Integer> listUserFeatures(List<Topology.Feature> features) {
        List<Integer> requestSide = IntStream.range(0, features.size())
                .filter(index -> features.get(index).getRequestSide()
                        && !features.get(index).getNumeric())
                .boxed()
                .toList();
        return Streams.concat(
                        requestSide.stream().filter(index -> features.get(index).getResponsive()),
                        Stream.of(findFirstSingleId(features)),
                        requestSide.stream())
                .distinct()
                .toList();
    }

    /** Returns the first request-side ID that is not a list, or -1. It was the {@code userFeature} of release 0.2.0. */
    static int findFirstSingleId(List<Topology.Feature> features) {
        return Iterables.indexOf(
                features, feature -> feature.getRequestSide() && !feature.getNumeric() && feature.getMaxIds() == 0);
    }

    /** Returns the identity of a new replay. It ignores the features from {@code featureCount} on, as a cluster without them would. */
    static ReplayIdentity computeIdentity(SortedEvents history, String replayId, int featureCount) throws IOException {
        return computeIdentity(
                history,
                replayId,
                featureCount,
                listUserFeatures(history.getSchema().features().subList(0, featureCount))
                        .getFirst());
    }

    /** Makes one pass. {@code userFeature} changes the stripes and the checksum, but not the sources' names. */
    static ReplayIdentity computeIdentity(SortedEvents history, String replayId, int featureCount, int userFeature)
            throws IOException {
        List<Topology.Feature> features = history.getSchema().features().subList(0, featureCount);
        var rows = new RowHasher(history, features, userFeature);
        history.forEachRow("Hashing", rows::addRow);
        long endOffset = FIRST_OFFSET + rows.rowCount;
        String prefix = formatPrefix(endOffset, featureCount) + rows.computeHash(replayId) + "/";
        List<String> names = IntStream.range(
                        0, (int) Math.min(MAX_STRIPE_COUNT, Math.ceilDiv(rows.rowCount, ROWS_PER_STRIPE)))
                .mapToObj(stripe -> findSourceName(prefix, stripe))
                .toList();
        return new ReplayIdentity(names, endOffset, rows.order.hash().asInt(), rows.firstTimestampMillis, userFeature);
    }

    static String formatPrefix(long endOffset, int featureCount) {
        return ReplayGap.SOURCE_PREFIX + endOffset + "/" + featureCount + "/";
    }

    /** A user's rows share a stripe, and so reach one worker in their order. */
    int selectStripe(Event row, long offset) {
        return sourceNames.size() == 1
                ? 0
                : Hashing.consistentHash(getStripeKey(row, offset, userFeature), sourceNames.size());
    }

    private static long getStripeKey(Event row, long offset, int userFeature) {
        return userFeature >= 0 && row.getIdCount(userFeature) == 1
                ? row.getIds()[row.getIdStart(userFeature)]
                : offset;
    }

    private static String findSourceName(String prefix, int stripe) {
        int expectedResidue = (computeRoutingResidue(prefix) + stripe) % ROUTING_MODULUS;
        return IntStream.iterate(0, nonce -> nonce + 1)
                .mapToObj(nonce -> prefix + stripe + "-" + nonce)
                .filter(name -> computeRoutingResidue(name) == expectedResidue)
                .findFirst()
                .orElseThrow();
    }

    private static int computeRoutingResidue(String sourceName) {
        return RoutingHash.computeForSource(sourceName).selectPartition(ROUTING_MODULUS);
    }

    private static final class RowHasher {
        private final SortedEvents history;
        private final List<Topology.Feature> features;
        private final int[] featuresByName;
        private final int userFeature;
        private final Hasher order = Hashing.murmur3_128().newHasher();
        private long lowSum;
        private long highSum;
        private long rowCount;
        private long firstTimestampMillis = Long.MIN_VALUE;

        RowHasher(SortedEvents history, List<Topology.Feature> features, int userFeature) {
            this.history = history;
            this.features = features;
            this.userFeature = userFeature;
            featuresByName = IntStream.range(0, features.size())
                    .boxed()
                    .sorted(Comparator.comparing(index -> features.get(index).getName()))
                    .mapToInt(Integer::intValue)
                    .toArray();
        }

        void addRow(Event row) {
            if (rowCount == 0 && row.hasTimestamp()) {
                firstTimestampMillis = history.getTimestampMillis(row);
            }
            ByteBuffer hash = ByteBuffer.wrap(hashRow(row));
            lowSum += hash.getLong(0);
            highSum += hash.getLong(Long.BYTES);
            order.putLong(hash.getLong(0)).putLong(getStripeKey(row, FIRST_OFFSET + rowCount++, userFeature));
        }

        String computeHash(String replayId) {
            Hasher hasher = Hashing.murmur3_128().newHasher().putLong(lowSum).putLong(highSum);
            for (int feature : featuresByName) {
                hasher.putUnencodedChars(features.get(feature).getName()).putChar('\0');
            }
            return hasher.putUnencodedChars(replayId).hash().toString();
        }

        private byte[] hashRow(Event row) {
            Hasher hasher = Hashing.murmur3_128().newHasher();
            if (row.hasTimestamp()) {
                hasher.putLong(history.getTimestampMicros(row));
            }
            for (int feature : featuresByName) {
                int start = row.getIdStart(feature);
                hasher.putInt(row.getIdCount(feature));
                for (int index = start; index < start + row.getIdCount(feature); index++) {
                    hasher.putLong(row.getIds()[index]);
                }
            }
            Event.Outcome outcome = row.getOutcome();
            if (outcome.hasAction()) {
                hasher.putInt(outcome.actionHash());
            } else {
                hasher.putInt(outcome.positiveMask()).putInt(outcome.omittedMask());
            }
            if (outcome.skip() != null) {
                hasher.putBoolean(outcome.skip());
            }
            if (!outcome.details().isEmpty()) {
                for (ImmutableDoubleArray values :
                        List.of(outcome.details().labels(), outcome.details().weights())) {
                    hasher.putInt(values.length());
                    values.forEach(hasher::putDouble);
                }
                hasher.putBoolean(outcome.details().late());
            }
            return hasher.putFloat(outcome.weight()).hash().asBytes();
        }
    }
}
