package dev.tuvalu.storage.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FilePadding;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The server logs epoch 1, receives epoch 2 only in a snapshot, and logs epochs 3 and 4. */
class StoredHistoryTest {
    private static final int DIGEST_VERSION = 2;
    private static final String NEWEST_SNAPSHOT = "snapshot.200000002";

    @TempDir
    private Path directory;

    private final DataTree tree = new DataTree();

    /** The default extends each log file to 64 MiB. */
    @BeforeAll
    static void limitPreallocation() {
        FilePadding.setPreallocSize(8192);
    }

    @BeforeEach
    void writeHistory() throws IOException {
        var files = new FileTxnSnapLog(directory.toFile(), directory.toFile());
        files.save(tree, new ConcurrentHashMap<>(), false);
        writeLog(files, 1, 1);
        applyTransaction(2, 1);
        applyTransaction(2, 2);
        files.save(tree, new ConcurrentHashMap<>(), false);
        writeLog(files, 3, 1);
        writeLog(files, 3, 3);
        writeLog(files, 4, 1);
        files.close();
    }

    @Test
    void acceptsAGapThatTheSnapshotCovers() throws IOException {
        assertThat(StoredHistory.findDamage(directory)).isEmpty();
    }

    @Test
    void findsACorruptSnapshot() throws IOException {
        invertBit(NEWEST_SNAPSHOT, 200);
        assertDamage(NEWEST_SNAPSHOT + " is corrupt");
    }

    @Test
    void findsATruncatedSnapshot() throws IOException {
        truncateFile(NEWEST_SNAPSHOT, 200);
        assertDamage(NEWEST_SNAPSHOT + " is corrupt");
    }

    @Test
    void acceptsATruncatedSnapshotThatTheLogsReplace() throws IOException {
        Files.write(resolveFile("snapshot.300000004"), new byte[200]);
        assertThat(StoredHistory.readLastZxid(directory)).isEqualTo(0x400000002L);
    }

    @Test
    void findsATruncatedSnapshotAfterTheEndOfTheLogs() throws IOException {
        Files.write(resolveFile("snapshot.400000003"), new byte[200]);
        assertDamage("snapshot.400000003 is corrupt");
    }

    @Test
    void ignoresATruncatedSnapshotThatWasNeverRenamed() throws IOException {
        Files.write(resolveFile("snapshot.500000001.tmp"), new byte[200]);
        assertThat(StoredHistory.readLastZxid(directory)).isEqualTo(0x400000002L);
    }

    @Test
    void findsADeletedSnapshot() throws IOException {
        Files.delete(resolveFile(NEWEST_SNAPSHOT));
        assertDamage("zxid 0x300000001 differs");
        Files.delete(resolveFile("snapshot.0"));
        assertDamage("no snapshot");
    }

    @Test
    void findsACorruptOlderLog() throws IOException {
        invertBit("log.300000001", 40);
        assertDamage("CRC check failed");
    }

    @Test
    void findsAMissingStartOfAnEpoch() throws IOException {
        Files.delete(resolveFile("log.300000001"));
        assertDamage("between zxids 0x200000002 and 0x300000003");
    }

    @Test
    void findsAMissingEndOfAnEpoch() throws IOException {
        truncateFile("log.300000003", 20);
        assertDamage("zxid 0x400000001 differs");
    }

    private void assertDamage(String expectedText) throws IOException {
        assertThat(StoredHistory.findDamage(directory)).get().asString().contains(expectedText);
    }

    /** Writes one file with two transactions. */
    private void writeLog(FileTxnSnapLog files, long epoch, long firstCounter) throws IOException {
        files.append(applyTransaction(epoch, firstCounter));
        files.append(applyTransaction(epoch, firstCounter + 1));
        files.commit();
        files.rollLog();
    }

    private Request applyTransaction(long epoch, long counter) {
        long zxid = ZxidUtils.makeZxid(epoch, counter);
        var header = new TxnHeader(1, 1, zxid, 1, ZooDefs.OpCode.create);
        var transaction = new CreateTxn("/" + zxid, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
        tree.processTxn(header, transaction);
        var request = new Request(1, 1, header.getType(), header, transaction, zxid);
        request.setTxnDigest(new TxnDigest(DIGEST_VERSION, tree.getTreeDigest()));
        return request;
    }

    private void invertBit(String name, int position) throws IOException {
        byte[] content = Files.readAllBytes(resolveFile(name));
        content[position] ^= 1;
        Files.write(resolveFile(name), content);
    }

    private void truncateFile(String name, int sizeBytes) throws IOException {
        Files.write(resolveFile(name), Arrays.copyOf(Files.readAllBytes(resolveFile(name)), sizeBytes));
    }

    private Path resolveFile(String name) {
        return directory.resolve("version-2").resolve(name);
    }
}
