package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.storage.TestLedgers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogScanner;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.LedgerMetadataFormat.DigestType;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.apache.bookkeeper.util.ByteBufList;
import org.apache.bookkeeper.util.DiskChecker;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerifyingEntryLoggerTest {
    private static final long LEDGER_ID = 7;

    private final List<Long> locations = new ArrayList<>();
    private boolean isDamageReported;
    private Path logFile;

    @AutoClose
    private VerifyingEntryLogger logger;

    @BeforeEach
    void writeEntries(@TempDir Path directory) throws Exception {
        Files.createDirectory(directory.resolve("current"));
        var configuration = new ServerConfiguration().setLedgerDirNames(new String[] {directory.toString()});
        var directories =
                new LedgerDirsManager(configuration, new File[] {directory.toFile()}, new DiskChecker(0.999f, 0.999f));
        var owner = new VerifyingEntryLogger.Owner() {
            @Override
            public long getLocation(long ledgerId, long entryId) {
                return ledgerId == LEDGER_ID && entryId >= 0 && entryId < locations.size()
                        ? locations.get((int) entryId)
                        : 0;
            }

            @Override
            public void handleDamage() {
                isDamageReported = true;
            }
        };
        logger = new VerifyingEntryLogger(configuration, directories, UnpooledByteBufAllocator.DEFAULT, owner);
        for (int entryId = 0; entryId < 4; entryId++) {
            locations.add(logger.addEntry(LEDGER_ID, createEntry(entryId)));
        }
        logger.flush();
        logFile = directory.resolve("current/%x.log".formatted(locations.getFirst() >> 32));
    }

    @Test
    void intactFileIsScannedWithoutAReport() throws Exception {
        assertThat(scanEntryIds()).containsExactly(0L, 1L, 2L, 3L);
        assertThat(isDamageReported).isFalse();
    }

    @Test
    void tornEntryIsNeitherReadNorCompacted() throws Exception {
        overwriteInt(locations.get(1) + 40, 0);

        assertThat(scanEntryIds()).containsExactly(0L, 2L, 3L);
        assertThat(logger.readEntry(LEDGER_ID, 0, locations.get(0))).isEqualTo(createEntry(0));
        assertThatThrownBy(() -> logger.readEntry(LEDGER_ID, 1, locations.get(1)))
                .hasMessage("Entry 1 of ledger 7 fails its checksum");
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 20, 110, Integer.MAX_VALUE})
    void corruptSizeCostsOnlyItsOwnEntryAndIsReported(int sizeBytes) throws Exception {
        overwriteInt(locations.get(1) - Integer.BYTES, sizeBytes);

        assertThat(scanEntryIds()).containsExactly(0L, 2L, 3L);
        assertThat(isDamageReported).isTrue();
        assertThatThrownBy(() -> logger.readEntry(LEDGER_ID, 1, locations.get(1)))
                .isInstanceOf(IOException.class);
    }

    private void overwriteInt(long location, int value) throws IOException {
        try (var file = new RandomAccessFile(logFile.toFile(), "rw")) {
            file.seek(location & 0xFFFF_FFFFL);
            file.writeInt(value);
        }
    }

    private List<Long> scanEntryIds() throws IOException {
        List<Long> entryIds = new ArrayList<>();
        logger.scanEntryLog(locations.getFirst() >> 32, new EntryLogScanner() {
            @Override
            public boolean accept(long ledgerId) {
                return ledgerId == LEDGER_ID;
            }

            @Override
            public void process(long ledgerId, long offset, ByteBuf entry) {
                entryIds.add(entry.getLong(StoredEntries.ENTRY_ID_OFFSET));
            }
        });
        return entryIds;
    }

    private static ByteBuf createEntry(int entryId) throws Exception {
        ByteBuf payload =
                Unpooled.wrappedBuffer(TestLedgers.createEntry(entryId).toByteArray());
        return ByteBufList.coalesce((ByteBufList) DigestManager.instantiate(
                        LEDGER_ID, new byte[0], DigestType.CRC32C, UnpooledByteBufAllocator.DEFAULT, false)
                .computeDigestAndPackageForSending(entryId, entryId - 1, 0, payload, new byte[0], 0));
    }
}
