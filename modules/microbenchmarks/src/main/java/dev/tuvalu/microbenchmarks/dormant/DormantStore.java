package dev.tuvalu.microbenchmarks.dormant;

import dev.tuvalu.table.dormant.RowShape;
import dev.tuvalu.table.dormant.StoredRows;
import java.util.SplittableRandom;

/** The operations of one trainer's copy on its dormant rows. All keys have one feature. */
interface DormantStore {
    int FEATURE = 0;
    RowShape SHAPE = new RowShape(4, 17, 44, true);

    /** Adds rows of one segment, whose {@code ids} are in the order of their hashes. */
    void addRows(long[] ids) throws Exception;

    void removeRows(long[] ids) throws Exception;

    /** Removes a row, and its bytes from every file. */
    void eraseRow(long id) throws Exception;

    /** Returns how many of {@code ids} have a row. Thread-safe. */
    int readRows(long[] ids) throws Exception;

    /** Leaves the files as they are after a long time without additions. */
    void finishLoad() throws Exception;

    void awaitWrites() throws Exception;

    long getWrittenBytes();

    long getMemoryBytes() throws Exception;

    static StoredRows createRow(long id) {
        var random = new SplittableRandom(id);
        var weights = new short[SHAPE.weightCount()];
        for (int index = 0; index < weights.length; index++) {
            weights[index] = (short) random.nextInt();
        }
        return StoredRows.createRow(SHAPE, FEATURE, id, weights, 0, 1, 0);
    }
}
