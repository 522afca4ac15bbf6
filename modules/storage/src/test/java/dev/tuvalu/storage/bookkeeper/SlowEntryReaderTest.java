package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.TestLedgers.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.ReadEntryCallback;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SlowEntryReaderTest {
    private static final long LEDGER_ID = 7;
    private static final BookieId A = BookieId.parse("a");
    private static final BookieId B = BookieId.parse("b");
    private static final BookieId C = BookieId.parse("c");

    private final List<BookieId> readBookies = new ArrayList<>();

    /** B becomes reachable when A receives the read, to which it never responds. */
    @Test
    void readsFromABookieThatReturnsWhileAnotherDoesNotRespond() throws Exception {
        BookieClient client = Reflection.newProxy(BookieClient.class, (_, _, arguments) -> {
            var bookie = (BookieId) arguments[0];
            var callback = (ReadEntryCallback) arguments[3];
            if (arguments[1].equals(BookieHealthMonitor.ABSENT_LEDGER_ID)) {
                boolean isReachable = bookie.equals(A) || (bookie.equals(B) && !readBookies.isEmpty());
                sendError(
                        callback,
                        isReachable ? Code.NoSuchLedgerExistsException : Code.BookieHandleNotAvailableException);
            } else {
                readBookies.add(bookie);
                if (bookie.equals(B)) {
                    callback.readEntryComplete(Code.OK, LEDGER_ID, 0, encodeFirstEntry(), null);
                }
            }
            return null;
        });

        assertThat(readFirstEntry(client)).contains(createEntry(0));
        assertThat(readBookies).containsExactly(A, B);
    }

    @Test
    void readEndsWhenEveryBookieHasFailedOnce() throws Exception {
        BookieClient client = Reflection.newProxy(BookieClient.class, (_, _, arguments) -> {
            if (arguments[1].equals(LEDGER_ID)) {
                readBookies.add((BookieId) arguments[0]);
            }
            sendError((ReadEntryCallback) arguments[3], Code.NoSuchLedgerExistsException);
            return null;
        });

        assertThat(readFirstEntry(client)).isEmpty();
        assertThat(readBookies).containsExactly(A, B, C);
    }

    /** The clients of these tests respond in the calling thread, so no timeout needs a duration. */
    private static Optional<ByteString> readFirstEntry(BookieClient client) throws InterruptedException {
        var metadata = LedgerMetadataBuilder.create()
                .withId(LEDGER_ID)
                .withEnsembleSize(3)
                .withWriteQuorumSize(3)
                .withAckQuorumSize(2)
                .newEnsembleEntry(0, List.of(A, B, C))
                .build();
        return SlowEntryReader.readFromRespondingBookies(
                client, metadata, 0, /* probeTimeout= */ Duration.ZERO, /* hedgeDelay= */ Duration.ZERO);
    }

    private static void sendError(ReadEntryCallback callback, int code) {
        callback.readEntryComplete(code, LEDGER_ID, 0, Unpooled.EMPTY_BUFFER, null);
    }

    private static ByteBuf encodeFirstEntry() {
        byte[] payload = createEntry(0).toByteArray();
        ByteBuf entry = Unpooled.copyLong(LEDGER_ID, 0, -1, payload.length);
        var checksum = new CRC32C();
        checksum.update(entry.nioBuffer());
        checksum.update(payload);
        return entry.writeInt((int) checksum.getValue()).writeBytes(payload);
    }
}
