package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.storage.TestLedgers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.File;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifyingEntryLoggerTest {
    private static final long LEDGER_ID = 7;

    @Test
    void tornEntryIsNeitherReadNorCompacted(@TempDir Path directory) throws Exception {
        Files.createDirectory(directory.resolve("current"));
        var configuration = new ServerConfiguration().setLedgerDirNames(new String[] {directory.toString()});
        var directories =
                new LedgerDirsManager(configuration, new File[] {directory.toFile()}, new DiskChecker(0.999f, 0.999f));
        List<Long> scannedEntryIds = new ArrayList<>();
        try (var logger = new VerifyingEntryLogger(configuration, directories, UnpooledByteBufAllocator.DEFAULT)) {
            long intactLocation = logger.addEntry(LEDGER_ID, createEntry(0));
            long tornLocation = logger.addEntry(LEDGER_ID, createEntry(1).setZero(40, 4));
            logger.addEntry(LEDGER_ID, createEntry(2));
            logger.flush();

            logger.scanEntryLog(intactLocation >> 32, new EntryLogScanner() {
                @Override
                public boolean accept(long ledgerId) {
                    return ledgerId == LEDGER_ID;
                }

                @Override
                public void process(long ledgerId, long offset, ByteBuf entry) {
                    scannedEntryIds.add(entry.getLong(StoredEntries.ENTRY_ID_OFFSET));
                }
            });

            assertThat(scannedEntryIds).containsExactly(0L, 2L);
            assertThat(logger.readEntry(LEDGER_ID, 0, intactLocation)).isEqualTo(createEntry(0));
            assertThatThrownBy(() -> logger.readEntry(LEDGER_ID, 1, tornLocation))
                    .hasMessage("Entry 1 of ledger 7 fails its checksum");
        }
    }

    private static ByteBuf createEntry(int entryId) throws Exception {
        ByteBuf payload =
                Unpooled.wrappedBuffer(TestLedgers.createEntry(entryId).toByteArray());
        return ByteBufList.coalesce((ByteBufList) DigestManager.instantiate(
                        LEDGER_ID, new byte[0], DigestType.CRC32C, UnpooledByteBufAllocator.DEFAULT, false)
                .computeDigestAndPackageForSending(entryId, entryId - 1, 0, payload, new byte[0], 0));
    }
}
