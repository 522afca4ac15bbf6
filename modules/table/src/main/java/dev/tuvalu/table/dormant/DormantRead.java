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
    private static final StoredRows NO_ROW = new StoredRows(new RowShape(0, 0, 1, false), new byte[0]);

    static final DormantRead ABSENT = new DormantRead(NO_ROW);

    /** The table no longer has the rows of the requested version. */
    static final DormantRead NOT_RETAINED = new DormantRead(null, null);

    /**
     * The files whose filters accept a key. There are several for about one key in a hundred.
     *
     * @param baseFileCount the leading files, which belong to the base
     */
    record Search(DormantTier tier, long hash, int feature, long version, List<DormantFile> files, int baseFileCount) {}

    private final @Nullable Search search;
    private int fileIndex;
    private volatile @Nullable StoredRows result;

    DormantRead(StoredRows result) {
        this(null, result);
    }

    DormantRead(Search search) {
        this(search, null);
    }

    private DormantRead(@Nullable Search search, @Nullable StoredRows result) {
        this.search = search;
        this.result = result;
    }

    /** Returns whether the read must be passed to {@link DormantDisk#readRows}. */
    public boolean needsDisk() {
        return search != null && result == null;
    }

    /** Returns the key's row, or no row if the key is absent. Returns null if the read has failed or is not complete. */
    public @Nullable StoredRows getResult() {
        return result;
    }

    /** Performs the reads concurrently, and blocks. After a failure it repeats each alone, so that only the damaged file reports it. */
    static void readFromDisk(RowFiles files, List<DormantRead> reads) {
        try {
            var pages = new int[reads.size()];
            List<RowFiles.PageRange> ranges = new ArrayList<>(pages.length);
            for (int index = 0; index < pages.length; index++) {
                DormantRead read = reads.get(index);
                pages[index] = read.getFile()
                        .findPage(read.getSearch().hash(), read.getSearch().feature());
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
                listIncomplete(reads).forEach(read -> readFromDisk(files, List.of(read)));
            }
            return;
        }
        List<DormantRead> incomplete = listIncomplete(reads);
        if (!incomplete.isEmpty()) {
            readFromDisk(files, incomplete);
        }
    }

    private static List<DormantRead> listIncomplete(List<DormantRead> reads) {
        return reads.stream().filter(DormantRead::needsDisk).toList();
    }

    /** Completes the read, or advances it to its next file. */
    private void selectRow(int page, ByteBuffer content) throws IOException {
        Search key = getSearch();
        StoredRows rows = getFile().getPages().decodePage(page, content);
        int index = rows.findIndex(key.hash(), key.feature());
        if (index >= 0) {
            StoredRows row = rows.copyRange(index, index + 1);
            row = fileIndex < key.baseFileCount() ? row : row.withRecentVersion(key.version());
            key.tier().cacheRow(row, key.version(), getFile());
            result = row;
        } else if (fileIndex + 1 < key.files().size()) {
            fileIndex++;
        } else {
            result = NO_ROW;
        }
    }

    private Search getSearch() {
        return requireNonNull(search);
    }

    private DormantFile getFile() {
        return getSearch().files().get(fileIndex);
    }
}
