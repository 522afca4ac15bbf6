package dev.tuvalu.core.data;

/** The changes that one step makes to distinct rows: the model computes them and the table encodes them. */
public interface RowUpdates {
    KeyBatch getKeys();

    /** Returns the number of events that contribute to the key at {@code index}. */
    int getEventCount(int index);

    /** Writes the weights that a newly allocated row has before its first update. */
    void initializeRow(int index, short[] weights, int offset);

    /**
     * Computes the change of one row.
     *
     * @param weights holds the row's committed weights at {@code offset}
     * @param previousEventCount the row's committed event count
     * @param optimizerState the row's 32 bits of optimizer state; 0 for a new row
     * @param update receives the finite amount to add to each weight, in real units
     * @return the new optimizer state
     */
    int computeUpdate(
            int index, short[] weights, int offset, long previousEventCount, int optimizerState, float[] update);
}
