package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import java.time.Duration;
import org.apache.bookkeeper.bookie.StateManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one pending request for a storage node to stop taking writes. It is stored as the node's bookie ID, and the node
 * empties it once it is registered as read-only. Having only one keeps two drains from each counting on the other's
 * node.
 */
public record DrainRequests(MetadataStore metadata) {
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(DrainRequests.class);
    private static final String PATH = "/storage-drain";

    VersionedValue readRequest() throws Exception {
        return await(metadata.readLinearizable(PATH));
    }

    /** Fails if the request has changed since {@code previous} was read. */
    void replaceRequest(VersionedValue previous, String bookieId) throws Exception {
        await(metadata.compareAndSet(PATH, previous.version(), ByteString.copyFromUtf8(bookieId)));
    }

    /** Removes a request to an earlier process of the bookie. A drain that is still running repeats its request. */
    public void discardRequest(String bookieId) throws Exception {
        VersionedValue request = readRequest();
        if (request.value().toStringUtf8().equals(bookieId)) {
            replaceRequest(request, "");
        }
    }

    /** Makes this process's bookie read-only until its next start, if the request names it. */
    public void serveRequest(String bookieId, StateManager state) throws Exception {
        VersionedValue request = await(metadata.read(PATH));
        if (request.value().toStringUtf8().equals(bookieId)) {
            LOGGER.info("Draining: bookie {} accepts no writes until it is restarted", bookieId);
            state.forceToReadOnly();
            state.transitionToReadOnlyMode().get();
            replaceRequest(request, "");
        }
    }
}
