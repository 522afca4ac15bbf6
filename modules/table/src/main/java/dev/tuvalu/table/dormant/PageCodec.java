package dev.tuvalu.table.dormant;

import static dev.tuvalu.core.storage.RowFiles.MAX_READ_PAGES;
import static dev.tuvalu.core.storage.RowFiles.PAGE_BYTES;
import static dev.tuvalu.table.dormant.FileLayout.PAYLOAD_BYTES;

import dev.tuvalu.core.storage.RowFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes and verifies the pages of one file. Reads and writes block. */
record PageCodec(RowFiles files, String name, long generation, FileLayout layout) {
    void writeFile(byte[] summary, StoredRows rows) throws IOException {
        int summaryPageCount = layout.getSummaryPageCount();
        int rowsPerPage = layout.getRowsPerPage();
        files.writeFile(name, layout.getPageCount(), (target, page) -> {
            if (page < summaryPageCount) {
                int offset = page * PAYLOAD_BYTES;
                target.put(summary, offset, Math.min(PAYLOAD_BYTES, summary.length - offset));
            } else {
                int index = (page - summaryPageCount) * rowsPerPage;
                rows.writeRows(index, Math.min(rowsPerPage, layout.rowCount() - index), target);
            }
            target.putInt(PAYLOAD_BYTES, computeChecksum(target.slice(0, PAYLOAD_BYTES), page));
        });
    }

    byte[] readSummary() throws IOException {
        return readPayloads(0, PAYLOAD_BYTES, layout.getSummaryBytes());
    }

    /** Reads the pages of rows from {@code firstPage} to {@code lastPage}. */
    StoredRows readRows(int firstPage, int lastPage) throws IOException {
        return new StoredRows(
                layout.shape(),
                readPayloads(
                        layout.getSummaryPageCount() + firstPage,
                        layout.getRowsPerPage() * layout.shape().getRowBytes(),
                        countRowBytes(firstPage, lastPage)));
    }

    RowFiles.PageRange locatePage(int rowPage) {
        return new RowFiles.PageRange(name, layout.getSummaryPageCount() + rowPage, 1);
    }

    /** Returns the rows of a page that was read from {@link #locatePage}. Does not block. */
    StoredRows decodePage(int rowPage, ByteBuffer content) throws IOException {
        verifyPage(content, layout.getSummaryPageCount() + rowPage);
        var rows = new byte[countRowBytes(rowPage, rowPage)];
        content.get(0, rows);
        return new StoredRows(layout.shape(), rows);
    }

    private int countRowBytes(int firstPage, int lastPage) {
        int rowsPerPage = layout.getRowsPerPage();
        return (Math.min(layout.rowCount(), (lastPage + 1) * rowsPerPage) - firstPage * rowsPerPage)
                * layout.shape().getRowBytes();
    }

    private byte[] readPayloads(int firstPage, int bytesPerPage, int sizeBytes) throws IOException {
        var payloads = new byte[sizeBytes];
        int pageCount = Math.ceilDiv(sizeBytes, bytesPerPage);
        for (int start = 0; start < pageCount; start += MAX_READ_PAGES) {
            int count = Math.min(MAX_READ_PAGES, pageCount - start);
            ByteBuffer pages = files.readPages(List.of(new RowFiles.PageRange(name, firstPage + start, count)))
                    .getFirst();
            for (int index = 0; index < count; index++) {
                ByteBuffer content = pages.slice(index * PAGE_BYTES, PAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
                verifyPage(content, firstPage + start + index);
                int targetOffset = (start + index) * bytesPerPage;
                content.get(0, payloads, targetOffset, Math.min(bytesPerPage, sizeBytes - targetOffset));
            }
        }
        return payloads;
    }

    private void verifyPage(ByteBuffer content, int page) throws IOException {
        if (content.getInt(PAYLOAD_BYTES) != computeChecksum(content.slice(0, PAYLOAD_BYTES), page)) {
            throw new IOException("Page %d of %s has a wrong checksum".formatted(page, name));
        }
    }

    private int computeChecksum(ByteBuffer payload, int page) {
        var checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES + 3 * Integer.BYTES)
                .putInt(FileLayout.FORMAT_VERSION)
                .putLong(generation)
                .putInt(layout.shape().getRowBytes())
                .putInt(page)
                .flip());
        checksum.update(payload);
        return (int) checksum.getValue();
    }
}
