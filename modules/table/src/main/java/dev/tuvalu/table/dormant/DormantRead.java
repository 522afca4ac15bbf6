package dev.tuvalu.table.dormant;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.core.storage.RowFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The lookup of one key among the dormant rows. It is complete at once unless {@link #needsDisk}. */
public final class DormantRead {
    static final DormantRead ABSENT =
            new DormantRead(null, 0, 0, new StoredRows(new RowShape(0, 0, 1, false), new byte[0]));

    /** The table no longer has the rows of the requested version. */
    static final DormantRead NOT_RETAINED = new DormantRead(null, 0, 0, null);

    private final @Nullable DormantFile file;
    private final long hash;
    private final int feature;
    private volatile @Nullable StoredRows result;

    DormantRead(@Nullable DormantFile file, long hash, int feature, @Nullable StoredRows result) {
        this.file = file;
        this.hash = hash;
        this.feature = feature;
        this.result = result;
    }

    /** Returns whether the read must be passed to {@link DormantDisk#readRows}. */
    public boolean needsDisk() {
        return file != null && result == null;
    }

    /** Returns the key's row, or no row if the key is absent. Returns null if the read has failed or is not complete. */
    public @Nullable StoredRows getResult() {
        return result;
    }

    long getHash() {
        return hash;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean matchesKey(DormantFile otherFile, long otherHash, int otherFeature) {
        return hash == otherHash && feature == otherFeature && file == otherFile;
    }

    /** Performs the reads concurrently, and blocks. After a failure it repeats each alone, so that only the damaged file reports it. */
    static void readFromDisk(RowFiles files, List<DormantRead> reads) {
        try {
            var pages = new int[reads.size()];
            List<RowFiles.PageRange> ranges = new ArrayList<>(pages.length);
            for (int index = 0; index < pages.length; index++) {
                DormantRead read = reads.get(index);
                pages[index] = read.getFile().findPage(read.hash, read.feature);
                ranges.add(read.getFile().getPages().locatePage(pages[index]));
            }
            List<ByteBuffer> contents = files.readPages(ranges);
            for (int index = 0; index < pages.length; index++) {
                reads.get(index).selectRow(pages[index], contents.get(index));
            }
        } catch (IOException error) {
            if (reads.size() == 1) {
                reads.getFirst().getFile().reportFailure(error);
            } else {
                reads.forEach(read -> readFromDisk(files, List.of(read)));
            }
        }
    }

    private void selectRow(int page, ByteBuffer content) throws IOException {
        StoredRows rows = getFile().getPages().decodePage(page, content);
        int index = rows.findIndex(hash, feature);
        result = rows.copyRange(Math.max(0, index), index + 1);
    }

    private DormantFile getFile() {
        return requireNonNull(file);
    }
}
