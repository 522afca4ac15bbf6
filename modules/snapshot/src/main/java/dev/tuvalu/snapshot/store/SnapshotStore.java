package dev.tuvalu.snapshot.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The location of one snapshot, which {@code toString} names. It is complete once it has {@link #CHECKSUM_FILE}. */
public interface SnapshotStore extends Closeable {
    String CHECKSUM_FILE = "SHA256SUMS";

    /** Marks the location of an unfinished snapshot, which a later one may replace. */
    String PARTIAL_MARKER_FILE = CHECKSUM_FILE + ".partial";

    /** Writes a file's bytes, and does not close the stream. */
    interface Content {
        void writeTo(OutputStream output) throws IOException;
    }

    /** Holds one writer's intermediate data, until it is closed. */
    interface Spool extends Closeable {
        /** May be called once. */
        void writeContent(Content content) throws IOException;

        /** Invalidates the previous stream. The result is unbuffered. */
        InputStream openContent() throws IOException;
    }

    /** An unfinished snapshot. Closing it without a commit leaves an incomplete one. */
    interface Draft extends Closeable {
        /** Returns once the file is durable. */
        void writeFile(String name, Content content) throws IOException;

        /** Returns a spool in this location, which can be as large as a file of the snapshot. */
        Spool createSpool() throws IOException;

        /** Returns a spool on a local disk, of which any number can be written at once. */
        Spool createLocalSpool() throws IOException;

        /** Writes {@link #CHECKSUM_FILE} atomically. */
        void commitSnapshot(byte[] checksums) throws IOException;
    }

    /** Returns an unbuffered stream, or throws {@link NoSuchFileException}. */
    InputStream openFile(String name) throws IOException;

    /** Throws {@link IOException} unless the location is absent, empty, or has an interrupted snapshot. */
    Draft beginSnapshot() throws IOException;

    @Override
    default void close() {}
}
