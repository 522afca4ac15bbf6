package dev.tuvalu.snapshot.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.commons.io.input.CloseShieldInputStream;

/** An unlinked file, which even a kill does not leave behind. */
final class LocalSpool implements SnapshotStore.Spool {
    private final FileChannel channel;

    LocalSpool(Path directory) throws IOException {
        channel = FileChannel.open(
                Files.createTempFile(directory, "spool-", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    @Override
    public void writeContent(SnapshotStore.Content content) throws IOException {
        content.writeTo(Channels.newOutputStream(channel));
    }

    @Override
    public InputStream openContent() throws IOException {
        return CloseShieldInputStream.wrap(Channels.newInputStream(channel.position(0)));
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
