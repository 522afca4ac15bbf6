package dev.tuvalu.replay;

import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableDoubleArray;
import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.TimestampUnit;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
 * @param hasNanoseconds whether some timestamp is no whole microsecond, so that {@code HASH} depends on its unit
 */
record ReplayIdentity(
        List<String> sourceNames,
        long endOffset,
        int orderChecksum,
        long firstTimestampMillis,
        int userFeature,
        boolean hasNanoseconds,
        InputSummary summary) {
    /**
     * The part of a row that the hashes cover, as another schema or notation would have read it.
     *
     * @param features ascending indexes into the schema's features
     * @param timestampUnit the unit in which a timestamp is rounded to a float64; null for that of the input
     */
    record Projection(List<Integer> features, @Nullable TimestampUnit timestampUnit) {}

    /** Offset 0 belongs to the batch that starts a source. */
    static final long FIRST_OFFSET = 1;

    private static final int MAX_STRIPE_COUNT = 8;

    /** A small replay uses fewer of the cluster's limited sources. */
    private static final int ROWS_PER_STRIPE = 25_000;

    /** Stripes with consecutive routing hashes modulo this number divide evenly among any divisor of it as partitions. */
    private static final int ROUTING_MODULUS = 3 * 5 * 7 * 16;

    /**
     * Lists the values of {@code userFeature} with which a replay of the features at {@code indexes} can have been started. A new one uses the
     * first: the user of the reaction to skips, or else that of {@link #findFirstSingleId}.
     */
    static List<Integer> listUserFeatures(List<Topology.Feature> features, List<Integer> indexes) {
        List<Integer> requestSide = indexes.stream()
                .filter(index -> features.get(index).getRequestSide()
                        && !features.get(index).getNumeric())
                .toList();
        return Streams.concat(
                        requestSide.stream().filter(index -> features.get(index).getResponsive()),
                        Stream.of(findFirstSingleId(features, indexes)),
                        requestSide.stream())
                .distinct()
                .toList();
    }

    /** Returns the first request-side ID that is not a list, or -1. It was the {@code userFeature} of release 0.2.0. */
    static int findFirstSingleId(List<Topology.Feature> features, List<Integer> indexes) {
        return indexes.stream()
                .filter(index -> features.get(index).getRequestSide()
                        && !features.get(index).getNumeric()
                        && features.get(index).getMaxIds() == 0)
                .findFirst()
                .orElse(-1);
    }

    /**
     * Makes one pass. {@code userFeature} changes the stripes and the checksum, but not the sources' names.
     *
     * @param onSampleHash gets the hashes of {@link InputSummary.Sampler#addRow}
     */
    static ReplayIdentity computeIdentity(
            SortedEvents history, String replayId, Projection projection, int userFeature, LongConsumer onSampleHash)
            throws IOException {
        var rows = new RowHasher(history, projection, userFeature);
        history.forEachRow("Hashing", row -> rows.addRow(row, onSampleHash));
        long endOffset = FIRST_OFFSET + rows.rowCount;
        String prefix = ReplayGap.SOURCE_PREFIX + endOffset + "/"
                + projection.features().size() + "/" + rows.computeHash(replayId) + "/";
        List<String> names = IntStream.range(
                        0, (int) Math.min(MAX_STRIPE_COUNT, Math.ceilDiv(rows.rowCount, ROWS_PER_STRIPE)))
                .mapToObj(stripe -> findSourceName(prefix, stripe))
                .toList();
        var summary = new InputSummary(
                InputSummary.hashName(replayId),
                projection.features().stream()
                        .map(index ->
                                InputSummary.hashName(rows.features.get(index).getName()))
                        .toList(),
                rows.sampler.listSamples(),
                rows.sampler.listUniqueRows());
        return new ReplayIdentity(
                names,
                endOffset,
                rows.order.hash().asInt(),
                rows.firstTimestampMillis,
                userFeature,
                rows.hasNanoseconds,
                summary);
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
        private final @Nullable TimestampUnit timestampUnit;
        private final int userFeature;
        private final InputSummary.Sampler sampler;
        private final Hasher order = Hashing.murmur3_128().newHasher();
        private long lowSum;
        private long highSum;
        private long rowCount;
        private long firstTimestampMillis = Long.MIN_VALUE;
        private boolean hasNanoseconds;

        RowHasher(SortedEvents history, Projection projection, int userFeature) {
            this.history = history;
            this.userFeature = userFeature;
            features = history.getSchema().features();
            timestampUnit = projection.timestampUnit();
            sampler = new InputSummary.Sampler(history.getSummary());
            featuresByName = projection.features().stream()
                    .sorted(Comparator.comparing(index -> features.get(index).getName()))
                    .mapToInt(Integer::intValue)
                    .toArray();
        }

        /** A row's sample hash is equal in every notation of its timestamp. */
        void addRow(Event row, LongConsumer onSampleHash) {
            if (rowCount == 0 && row.hasTimestamp()) {
                firstTimestampMillis = history.getTimestampMillis(row);
            }
            long nanos = row.hasTimestamp() ? history.getTimestampNanos(row) : 0;
            long roundedMicros = row.hasTimestamp() ? roundToMicros(row, nanos) : 0;
            long exactMicros = Math.floorDiv(nanos, 1000);
            hasNanoseconds |= nanos % 1000 != 0;
            ByteBuffer hash = hashRow(row, roundedMicros);
            lowSum += hash.getLong(0);
            highSum += hash.getLong(Long.BYTES);
            long offset = FIRST_OFFSET + rowCount++;
            order.putLong(hash.getLong(0)).putLong(getStripeKey(row, offset, userFeature));
            sampler.addRow(
                    offset, (roundedMicros == exactMicros ? hash : hashRow(row, exactMicros)).getLong(0), onSampleHash);
        }

        private long roundToMicros(Event row, long nanos) {
            return timestampUnit == null
                    ? history.getTimestampMicros(row)
                    : timestampUnit.convertToMicros(timestampUnit
                            .convertFromSeconds(BigDecimal.valueOf(nanos, 9))
                            .doubleValue());
        }

        String computeHash(String replayId) {
            Hasher hasher = Hashing.murmur3_128().newHasher().putLong(lowSum).putLong(highSum);
            for (int feature : featuresByName) {
                hasher.putUnencodedChars(features.get(feature).getName()).putChar('\0');
            }
            return hasher.putUnencodedChars(replayId).hash().toString();
        }

        private ByteBuffer hashRow(Event row, long timestampMicros) {
            Hasher hasher = Hashing.murmur3_128().newHasher();
            if (row.hasTimestamp()) {
                hasher.putLong(timestampMicros);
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
            return ByteBuffer.wrap(hasher.putFloat(outcome.weight()).hash().asBytes());
        }
    }
}
