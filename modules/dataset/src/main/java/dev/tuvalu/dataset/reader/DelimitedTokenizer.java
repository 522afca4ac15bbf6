package dev.tuvalu.dataset.reader;

import com.google.common.collect.Iterators;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.Reader;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/** Splits delimited text into the values of its records. It sees each value as the parser's field modifier, and changes none. */
final class DelimitedTokenizer implements FieldModifier {
    private static final int VALUE_OVERHEAD_BYTES = 48;
    private static final BitSet NO_POSITIONS = new BitSet();

    /**
     * One record, which nobody modifies.
     *
     * @param lineNumber of its first line, from 1 at the start of the tokenized text
     */
    record Tokens(List<String> values, long lineNumber, BitSet quotedPositions, boolean hasLineBreak, int heapBytes) {}

    // The record that is being parsed.
    private final BitSet quotedPositions = new BitSet();
    private boolean hasLineBreak;
    private int heapBytes;

    private DelimitedTokenizer() {}

    static Iterator<Tokens> tokenizeText(DelimitedHeader header, Reader text) {
        var tokenizer = new DelimitedTokenizer();
        var handler = CsvRecordHandler.of(builder -> builder.fieldModifier(tokenizer));
        return Iterators.transform(header.configureParser().build(handler, text).iterator(), tokenizer::finishRecord);
    }

    @Override
    public String modify(long startingLineNumber, int position, boolean quoted, String value) {
        if (position == 0) {
            quotedPositions.clear();
            hasLineBreak = false;
            heapBytes = 0;
        }
        heapBytes += VALUE_OVERHEAD_BYTES + value.length();
        // Only a quoted value can have a line break.
        if (quoted) {
            quotedPositions.set(position);
            hasLineBreak |= value.indexOf('\n') >= 0 || value.indexOf('\r') >= 0;
        }
        return value;
    }

    private Tokens finishRecord(CsvRecord record) {
        return new Tokens(
                record.getFields(),
                record.getStartingLineNumber(),
                quotedPositions.isEmpty() ? NO_POSITIONS : (BitSet) quotedPositions.clone(),
                hasLineBreak,
                heapBytes);
    }
}
