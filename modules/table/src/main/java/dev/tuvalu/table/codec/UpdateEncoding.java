package dev.tuvalu.table.codec;

/** How a step carries the change of an existing row. New rows always travel as a key and absolute weights. */
public enum UpdateEncoding {
    /** The row's position, a scale, 2 bits per embedding weight and an 8-bit bias update. */
    INT2(2),
    /** The row's position, a scale, 4 bits per embedding weight and a 16-bit bias update. */
    INT4(4),
    /** As {@link #INT4}, with 8 bits per embedding weight. */
    INT8(8),
    /** The row's key and its new 16-bit weights. */
    ABSOLUTE(16);

    private final int bitsPerWeight;

    UpdateEncoding(int bitsPerWeight) {
        this.bitsPerWeight = bitsPerWeight;
    }

    public int getBitsPerWeight() {
        return bitsPerWeight;
    }
}
