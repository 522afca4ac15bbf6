package dev.tuvalu.table.dormant;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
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

    /** Blocks, and returns whether the read has succeeded. The file itself reports damage. */
    boolean readFromDisk() {
        try {
            result = requireNonNull(file).readRow(hash, feature);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
