package dev.tuvalu.table.codec;

/**
 * Writes and applies the quantized update of one row, which every copy adds exactly. The encoder keeps each weight in
 * range, so the decoder never saturates.
 */
public sealed interface UpdateCodec permits TwoBitUpdateCodec, WordUpdateCodec {
    /** Creates the codec of 2, 4, 8 or 16 {@code bits} per embedding weight. */
    static UpdateCodec createCodec(int dimension, int bits) {
        return bits == TwoBitUpdateCodec.BITS ? new TwoBitUpdateCodec(dimension) : new WordUpdateCodec(dimension, bits);
    }

    int dimension();

    int bits();

    int getUpdateBytes();

    /**
     * Quantizes an update of {@code weights} and writes it at {@code offset}. May overwrite 4 further bytes. Returns false
     * if the codes cannot represent the update within the weights' range; the output is then invalid.
     */
    boolean writeUpdate(UpdateRounder rounder, short[] weights, float[] update, byte[] output, int offset);

    /** Adds the quantized update at {@code offset} to the weights at {@code weightsAddress}. */
    void applyUpdate(byte[] input, int offset, long weightsAddress);
}
