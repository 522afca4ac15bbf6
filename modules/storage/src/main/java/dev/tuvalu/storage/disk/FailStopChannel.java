package dev.tuvalu.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** A file whose every change goes through {@link DurableWrites}. It supports the operations of BookKeeper's journal. */
final class FailStopChannel extends FileChannel {
    private final FileChannel delegate;

    FailStopChannel(FileChannel delegate) {
        this.delegate = delegate;
    }

    /** Writes all of {@code source}, because BookKeeper ignores a short write of a file's header. */
    @Override
    public int write(ByteBuffer source) throws IOException {
        int sizeBytes = source.remaining();
        DurableWrites.runWrite(() -> {
            while (source.hasRemaining()) {
                delegate.write(source);
            }
        });
        return sizeBytes;
    }

    @Override
    public int write(ByteBuffer source, long position) throws IOException {
        return DurableWrites.callWrite(() -> delegate.write(source, position));
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void force(boolean includesMetadata) throws IOException {
        DurableWrites.runWrite(() -> delegate.force(includesMetadata));
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        return delegate.read(target);
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
        return delegate.read(target, position);
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) throws IOException {
        return delegate.read(targets, offset, length);
    }

    @Override
    public long position() throws IOException {
        return delegate.position();
    }

    @Override
    public FileChannel position(long position) throws IOException {
        delegate.position(position);
        return this;
    }

    @Override
    public long size() throws IOException {
        return delegate.size();
    }

    @Override
    protected void implCloseChannel() throws IOException {
        delegate.close();
    }

    @Override
    public FileChannel truncate(long sizeBytes) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long position, long sizeBytes, WritableByteChannel target) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long sizeBytes) {
        throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long sizeBytes) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long position, long sizeBytes, boolean isShared) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long position, long sizeBytes, boolean isShared) {
        throw new UnsupportedOperationException();
    }
}
