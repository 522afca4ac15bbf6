package dev.tuvalu.storage.disk;

import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.channels.FileChannel;
import org.apache.bookkeeper.bookie.BookieFileChannel;
import org.apache.bookkeeper.bookie.DefaultFileChannelProvider;
import org.apache.bookkeeper.conf.ServerConfiguration;

/**
 * Opens the journal's files as {@link FailStopChannel}s. BookKeeper acknowledges the last entries of a full journal file even if its
 * fsync fails. Public only because BookKeeper instantiates it by reflection.
 */
public final class JournalChannelProvider extends DefaultFileChannelProvider {
    @Override
    public BookieFileChannel open(File file, ServerConfiguration configuration) throws IOException {
        return new JournalFile(super.open(file, configuration));
    }

    private record JournalFile(BookieFileChannel delegate) implements BookieFileChannel {
        @Override
        public FileChannel getFileChannel() throws IOException {
            return new FailStopChannel(delegate.getFileChannel());
        }

        @Override
        public boolean fileExists(File file) {
            return delegate.fileExists(file);
        }

        @Override
        public FileDescriptor getFD() throws IOException {
            return delegate.getFD();
        }

        @Override
        public void close() throws IOException {
            delegate.close();
        }
    }
}
