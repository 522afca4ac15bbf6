package dev.tuvalu.dataset;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Records in a local file which batches of one replay were sent and acknowledged, because the cluster forgets them after its retry
 * horizon. The file holds a format version and the fields of {@link State}, as big-endian int64 values. Not thread-safe.
 */
public final class ReplayProgress implements Closeable {
    private static final long FORMAT_VERSION = 1;
    private static final int FILE_BYTES = 6 * Long.BYTES;

    /** An acknowledged batch is skipped in the last tenth of the horizon, in which its repetition could miss the deadline. */
    private static final double USABLE_HORIZON_FRACTION = 0.9;

    /**
     * Where the progress is stored, and for how long the cluster recognizes a retry.
     *
     * @param directory holds the files of one cluster
     * @param retryHorizon zero if it is unknown
     * @param printNote receives the reason for which no file can be kept
     */
    public record Settings(Path directory, Duration retryHorizon, InstantSource clock, Consumer<String> printNote) {}

    /**
     * No batch was sent before {@code startMillis}, and none from {@code acknowledgedCount} on before {@code pendingSinceMillis}.
     * {@code horizonMillis} is the shortest horizon of any run, because a longer one brings no fingerprint back. */
    private record State(
            long startMillis, long acknowledgedCount, long sentCount, long pendingSinceMillis, long horizonMillis) {}

    private final Settings settings;
    private final @Nullable FileChannel file;
    private final State earlier;

    /** Zero if it is unknown. */
    private final long horizonMillis;

    private ReplayProgress(Settings settings, @Nullable FileChannel file) throws IOException {
        this.settings = settings;
        this.file = file;
        var bytes = ByteBuffer.allocate(FILE_BYTES);
        earlier = file != null
                        && file.read(bytes, 0) == FILE_BYTES
                        && bytes.flip().getLong() == FORMAT_VERSION
                ? new State(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong())
                : new State(settings.clock().millis(), 0, 0, 0, 0);
        horizonMillis = LongStream.of(
                        earlier.horizonMillis(), settings.retryHorizon().toMillis())
                .filter(millis -> millis > 0)
                .min()
                .orElse(0);
    }

    static ReplayProgress openFile(Settings settings, String replayHash) throws IOException {
        FileChannel file = null;
        try {
            file = FileChannel.open(
                    Files.createDirectories(settings.directory()).resolve(replayHash), CREATE, READ, WRITE);
        } catch (IOException error) {
            settings.printNote()
                    .accept(
                            "The progress cannot be recorded in %s, so repeating this command after ingest.retry_horizon would train its events twice: %s"
                                    .formatted(settings.directory(), error));
        }
        return new ReplayProgress(settings, file);
    }

    boolean wasSentEarlier(long batchIndex) {
        return batchIndex < earlier.sentCount();
    }

    boolean wasAcknowledgedEarlier(long batchIndex) {
        return batchIndex < earlier.acknowledgedCount();
    }

    /** Returns whether the cluster would detect it if an earlier run has saved the batch. */
    boolean isSafeToSend(long batchIndex) {
        double fraction = wasAcknowledgedEarlier(batchIndex) ? USABLE_HORIZON_FRACTION : 1;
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
        return wasSentEarlier(batchIndex)
                ? earlier.pendingSinceMillis()
                : settings.clock().millis();
    }

    /** Must precede the sending of batch {@code sentCount - 1}. */
    void recordProgress(long acknowledgedCount, long sentCount, long pendingSinceMillis) throws IOException {
        if (file != null) {
            var bytes = ByteBuffer.allocate(FILE_BYTES)
                    .putLong(FORMAT_VERSION)
                    .putLong(earlier.startMillis())
                    .putLong(Math.max(acknowledgedCount, earlier.acknowledgedCount()))
                    .putLong(Math.max(sentCount, earlier.sentCount()))
                    .putLong(
                            acknowledgedCount < earlier.sentCount() && earlier.acknowledgedCount() < earlier.sentCount()
                                    ? earlier.pendingSinceMillis()
                                    : pendingSinceMillis)
                    .putLong(horizonMillis);
            file.write(bytes.flip(), 0);
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
