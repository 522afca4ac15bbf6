package dev.tuvalu.dataset;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends a file so that each event is trained once, however often the replay is interrupted and restarted.
 *
 * <p>A first pass validates and hashes every event, so nothing of a malformed file is sent. The second pass cuts the
 * events into batches of a fixed size, each identified by that hash and its index. A restart therefore repeats the
 * same batches, which ingest deduplicates, while equal events at other positions or in other files have other IDs.
 * Changing the batch size or the hash would make a replay that is resumed after an upgrade count events twice.
 */
public final class FileReplayer {
    private static final int BATCH_SIZE = 500;
    private static final int MAX_PENDING_BATCHES = 64;

    private final EventFile file;
    private final Function<SendEventsRequest, CompletableFuture<?>> sender;

    /** The sender's future completes when the batch is acknowledged, or fails when the sender stops retrying. */
    public FileReplayer(EventFile file, Function<SendEventsRequest, CompletableFuture<?>> sender) {
        this.file = file;
        this.sender = sender;
    }

    /**
     * Returns the number of events once all are acknowledged.
     *
     * @param replayId distinguishes deliberate repetitions of one file
     * @param eventsPerSecond limits the sending rate; may be infinite
     */
    public long replayEvents(String replayId, double eventsPerSecond) throws IOException {
        if (Files.exists(file.path()) && !Files.isRegularFile(file.path())) {
            throw new IOException(file.path() + ": expected a regular file, because a replay reads it twice");
        }
        String batchIdPrefix = "replay-" + hashEvents(replayId) + "-";
        RateLimiter rateLimiter = RateLimiter.create(eventsPerSecond);
        Queue<CompletableFuture<?>> pendingBatches = new ArrayDeque<>();
        long eventCount = 0;
        try (EventReader reader = file.openReader("Sending")) {
            SendEventsRequest batch;
            while ((batch = readBatch(reader, batchIdPrefix + eventCount / BATCH_SIZE)) != null) {
                if (pendingBatches.size() == MAX_PENDING_BATCHES) {
                    pendingBatches.remove().join();
                }
                rateLimiter.acquire(batch.getActions().size());
                pendingBatches.add(sender.apply(batch));
                eventCount += batch.getActions().size();
            }
        }
        pendingBatches.forEach(CompletableFuture::join);
        return eventCount;
    }

    private String hashEvents(String replayId) throws IOException {
        Hasher hasher =
                Hashing.murmur3_128().newHasher().putInt(replayId.length()).putUnencodedChars(replayId);
        try (EventReader reader = file.openReader("Validating")) {
            while (reader.readEvent()) {
                for (long id : reader.getIds()) {
                    hasher.putLong(id);
                }
                hasher.putUnencodedChars(file.actions().get(reader.getActionIndex()));
            }
        }
        return hasher.hash().toString();
    }

    private @Nullable SendEventsRequest readBatch(EventReader reader, String batchId) throws IOException {
        List<Column.Builder> columns = file.features().stream()
                .map(feature -> Column.newBuilder().setFeature(feature))
                .toList();
        byte[] actions = new byte[BATCH_SIZE];
        int size = 0;
        while (size < BATCH_SIZE && reader.readEvent()) {
            for (int feature = 0; feature < columns.size(); feature++) {
                columns.get(feature).addIds(reader.getIds()[feature]);
            }
            actions[size++] = (byte) reader.getActionIndex();
        }
        if (size == 0) {
            return null;
        }
        var batch = SendEventsRequest.newBuilder()
                .setBatchId(batchId)
                .addAllActionNames(file.actions())
                .setActions(ByteString.copyFrom(actions, 0, size));
        columns.forEach(batch::addColumns);
        return batch.build();
    }
}
