package dev.tuvalu.dataset;

import com.google.common.primitives.ImmutableDoubleArray;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/**
 * The parts of an {@link Event.Outcome} that an event with binary labels and one weight lacks.
 *
 * @param labels by objective, as the row states them, and 0 where omitted; empty if each is 0 or 1
 * @param weights by objective, the factors of the event's weight; empty if each is 1
 */
public record OutcomeDetails(ImmutableDoubleArray labels, ImmutableDoubleArray weights, boolean late) {
    public static final OutcomeDetails NONE =
            new OutcomeDetails(ImmutableDoubleArray.of(), ImmutableDoubleArray.of(), false);

    private static final int OVERHEAD_BYTES = 112;

    public boolean isEmpty() {
        return labels.isEmpty() && weights.isEmpty() && !late;
    }

    int estimateHeapBytes() {
        return isEmpty() ? 0 : OVERHEAD_BYTES + Double.BYTES * (labels.length() + weights.length());
    }

    void writeDetails(CodedOutputStream output) throws IOException {
        writeFloats(output, labels);
        writeFloats(output, weights);
        output.writeBoolNoTag(late);
    }

    static OutcomeDetails readDetails(CodedInputStream input) throws IOException {
        return new OutcomeDetails(readFloats(input), readFloats(input), input.readBool());
    }

    private static void writeFloats(CodedOutputStream output, ImmutableDoubleArray values) throws IOException {
        output.writeUInt32NoTag(values.length());
        for (int index = 0; index < values.length(); index++) {
            output.writeFloatNoTag((float) values.get(index));
        }
    }

    private static ImmutableDoubleArray readFloats(CodedInputStream input) throws IOException {
        var values = new double[input.readUInt32()];
        for (int index = 0; index < values.length; index++) {
            values[index] = input.readFloat();
        }
        return ImmutableDoubleArray.copyOf(values);
    }
}
