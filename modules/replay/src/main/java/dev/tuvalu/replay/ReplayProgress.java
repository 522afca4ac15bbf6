package dev.tuvalu.replay;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.tuvalu.dataset.FileSync;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Records in a local file which batches of one replay were sent and acknowledged, because the cluster forgets them after its retry
 * horizon. The file holds a format version and the fields of {@link State} and {@link Lookup}, as big-endian int64 values. Not thread-safe.
 */
public final class ReplayProgress implements Closeable {
    private static final long FORMAT_VERSION = 3;
    private static final int FILE_BYTES = 10 * Long.BYTES;
    private static final int VERSION_2_FILE_BYTES = 7 * Long.BYTES;
    private static final int VERSION_1_FILE_BYTES = 6 * Long.BYTES;

    /** An acknowledged batch is skipped in the last tenth of the horizon, in which its repetition could miss the deadline. */
    private static final double USABLE_HORIZON_FRACTION = 0.9;

    /** The time of a batch that a replay without this file has sent. It is before every horizon. */
    private static final long UNKNOWN_MILLIS = Long.MIN_VALUE / 2;

    /**
     * Where the progress is stored, and for how long the cluster recognizes a retry.
     *
     * @param directory holds the files of one cluster
     * @param incarnation that of the cluster's topology. Another incarnation may lack the batches that one has acknowledged.
     * @param trustsOtherIncarnations whether the user states that the cluster has those batches
     * @param retryHorizon zero if it is unknown
     * @param printNote receives the reason for a wait, or for which no file can be kept
     */
    public record Settings(
            Path directory,
            String incarnation,
            boolean trustsOtherIncarnations,
            Duration retryHorizon,
            InstantSource clock,
            Consumer<String> printNote) {}

    /**
     * No batch was sent before {@code startMillis}, and none from {@code acknowledgedCount} on before {@code pendingSinceMillis}.
     * {@code horizonMillis} is the shortest horizon of any run, because a longer one brings no fingerprint back.
     * {@code incarnationHash} identifies the incarnation that has the first {@code acknowledgedCount} batches; version 1 lacks it.
     */
    private record State(
            long startMillis,
            long acknowledgedCount,
            long sentCount,
            long pendingSinceMillis,
            long horizonMillis,
            long incarnationHash) {}

    /**
     * The batches that a lookup did not find: all from {@code endIndex} on, and {@code endIndex - 1 - i} for each bit {@code i} of
     * {@code absentMask}. None of them was saved before {@code absentAtMillis}. Another replay has at most 64 batches in flight, so it leaves no
     * earlier gap. Versions 1 and 2 lack these fields.
     */
    private record Lookup(long endIndex, long absentMask, long absentAtMillis) {
        static final Lookup NONE = new Lookup(0, 0, UNKNOWN_MILLIS);

        long getFirstSendMillis(long batchIndex) {
            long bit = endIndex - 1 - batchIndex;
            boolean wasAbsent = bit < 0 || (bit < Long.SIZE && (absentMask & (1L << bit)) != 0);
            return wasAbsent ? absentAtMillis : UNKNOWN_MILLIS;
        }
    }

    private final Settings settings;
    private final @Nullable FileChannel file;
    private final State earlier;
    private final long incarnationHash;

    /** Zero if it is unknown. */
    private final long horizonMillis;

    /** The number of batches that a replay without this file may have sent, at unknown times. */
    private long unrecordedCount;

    private Lookup lookup;
    private LongPredicate wasNeverSaved = _ -> false;

    private ReplayProgress(Settings settings, @Nullable FileChannel file) throws IOException {
        this.settings = settings;
        this.file = file;
        var bytes = ByteBuffer.allocate(FILE_BYTES);
        int byteCount = file == null ? 0 : file.read(bytes, 0);
        long version = bytes.rewind().getLong();
        if (file != null && version > FORMAT_VERSION) {
            file.close();
            throw new IOException(
                    "Nothing was sent, because this input's progress file in %s has format version %d; expected at most %d. Use the release that wrote it"
                            .formatted(settings.directory(), version, FORMAT_VERSION));
        }
        boolean isCurrentVersion = version == FORMAT_VERSION && byteCount == FILE_BYTES;
        earlier = isCurrentVersion
                        || (version == 2 && byteCount == VERSION_2_FILE_BYTES)
                        || (version == 1 && byteCount == VERSION_1_FILE_BYTES)
                ? new State(
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong())
                : new State(settings.clock().millis(), 0, 0, 0, 0, 0);
        lookup = isCurrentVersion ? new Lookup(bytes.getLong(), bytes.getLong(), bytes.getLong()) : Lookup.NONE;
        incarnationHash =
                Hashing.murmur3_128().hashUnencodedChars(settings.incarnation()).asLong();
        horizonMillis = LongStream.of(
                        earlier.horizonMillis(), settings.retryHorizon().toMillis())
                .filter(millis -> millis > 0)
                .min()
                .orElse(0);
    }

    /** Waits for any other process that has the file open, because each would overwrite the other's progress. */
    static ReplayProgress openFile(Settings settings, String replayHash) throws IOException {
        FileChannel file = null;
        try {
            file = FileChannel.open(
                    FileSync.createDirectories(settings.directory()).resolve(replayHash), CREATE, READ, WRITE);
            if (file.tryLock() == null) {
                settings.printNote().accept("Waiting for the end of another replay of this input");
                file.lock();
            }
            FileSync.syncPath(settings.directory());
        } catch (IOException error) {
            settings.printNote()
                    .accept(
                            "The progress cannot be recorded in %s, so repeating this command after ingest.retry_horizon could train its events twice: %s"
                                    .formatted(settings.directory(), error));
        }
        return new ReplayProgress(settings, file);
    }

    static boolean hasProgress(Settings settings, String replayHash) {
        return settings.directory().resolve(replayHash).toFile().length() > 0;
    }

    /** Keeps later runs from sending the first {@code batchCount} batches, whose fingerprints may expire at any time. */
    void markUnrecordedBatches(long batchCount) {
        unrecordedCount = Math.max(unrecordedCount, batchCount);
    }

    /** Marks the {@code known} batches as unrecorded, and lets later runs send the others within the horizon of {@code absentAtMillis}. */
    void recordLookup(BitSet known, long absentAtMillis) {
        int endIndex = known.length();
        markUnrecordedBatches(endIndex);
        // A batch that the earlier lookup has found may have expired since.
        if (!hasPendingUnrecordedBatches()) {
            long absentMask = IntStream.range(0, Math.min(Long.SIZE, endIndex))
                    .filter(bit -> !known.get(endIndex - 1 - bit))
                    .mapToLong(bit -> 1L << bit)
                    .sum();
            lookup = new Lookup(endIndex, absentMask, absentAtMillis);
        }
    }

    /** Lets this run send the selected batches, even if an earlier one has marked them as unrecorded. */
    void markUnsavedBatches(LongPredicate wasNeverSaved) {
        this.wasNeverSaved = wasNeverSaved;
    }

    /** Returns whether an earlier run has marked batches as unrecorded, and has ended before it passed them. */
    boolean hasPendingUnrecordedBatches() {
        return earlier.pendingSinceMillis() == UNKNOWN_MILLIS;
    }

    /** Returns whether another incarnation has acknowledged batches that were first sent at unknown times. */
    boolean hasUnverifiedBatches() {
        return earlier.startMillis() == UNKNOWN_MILLIS && wasAcknowledgedEarlier(0) && !wasSavedEarlier(0);
    }

    long getEarlierAcknowledgedCount() {
        return earlier.acknowledgedCount();
    }

    boolean wasSentEarlier(long batchIndex) {
        return batchIndex < earlier.sentCount();
    }

    boolean wasAcknowledgedEarlier(long batchIndex) {
        return batchIndex < earlier.acknowledgedCount();
    }

    /** Returns whether this cluster has the batch, as opposed to an original of which it may be a copy, or a state before a loss. */
    boolean wasSavedEarlier(long batchIndex) {
        return wasAcknowledgedEarlier(batchIndex)
                && (earlier.incarnationHash() == incarnationHash || settings.trustsOtherIncarnations());
    }

    /** Returns whether the cluster would detect it if an earlier run has saved the batch. */
    boolean isSafeToSend(long batchIndex) {
        double fraction = wasSavedEarlier(batchIndex) ? USABLE_HORIZON_FRACTION : 1;
        return horizonMillis == 0
                || settings.clock().millis() - getFirstSendMillis(batchIndex) <= horizonMillis * fraction;
    }

    /** Returns the time after which a batch of an earlier run could take effect twice, or 0 for no limit but the client's. */
    long getDeadlineMillis(long batchIndex) {
        return wasSentEarlier(batchIndex) && horizonMillis != 0 ? getFirstSendMillis(batchIndex) + horizonMillis : 0;
    }

    /** Returns a time that is not after the first attempt of a batch that this run is about to send. */
    long getFirstSendMillis(long batchIndex) {
        if (wasAcknowledgedEarlier(batchIndex)) {
            return earlier.startMillis();
        }
        if (!wasSentEarlier(batchIndex) || (hasPendingUnrecordedBatches() && wasNeverSaved.test(batchIndex))) {
            return settings.clock().millis();
        }
        return hasPendingUnrecordedBatches() ? lookup.getFirstSendMillis(batchIndex) : earlier.pendingSinceMillis();
    }

    /** This call and {@link #syncFile} must precede the sending of batch {@code sentCount - 1}. */
    void recordProgress(long acknowledgedCount, long sentCount, long pendingSinceMillis) throws IOException {
        if (file != null) {
            long firstPendingMillis =
                    acknowledgedCount < earlier.sentCount() && earlier.acknowledgedCount() < earlier.sentCount()
                            ? earlier.pendingSinceMillis()
                            : pendingSinceMillis;
            var bytes = ByteBuffer.allocate(FILE_BYTES)
                    .putLong(FORMAT_VERSION)
                    .putLong(unrecordedCount > 0 ? UNKNOWN_MILLIS : earlier.startMillis())
                    .putLong(Math.max(acknowledgedCount, earlier.acknowledgedCount()))
                    .putLong(Longs.max(sentCount, earlier.sentCount(), unrecordedCount))
                    .putLong(acknowledgedCount < unrecordedCount ? UNKNOWN_MILLIS : firstPendingMillis)
                    .putLong(horizonMillis)
                    .putLong(
                            wasAcknowledgedEarlier(acknowledgedCount) && !settings.trustsOtherIncarnations()
                                    ? earlier.incarnationHash()
                                    : incarnationHash)
                    .putLong(lookup.endIndex())
                    .putLong(lookup.absentMask())
                    .putLong(lookup.absentAtMillis());
            file.write(bytes.flip(), 0);
        }
    }

    void syncFile() throws IOException {
        if (file != null) {
            file.force(/* metaData= */ false);
        }
    }

    @Override
    public void close() throws IOException {
        try (file) {
            syncFile();
        }
    }
}
