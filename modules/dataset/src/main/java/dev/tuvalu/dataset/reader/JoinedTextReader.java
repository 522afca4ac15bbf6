package dev.tuvalu.dataset.reader;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.Reader;

/** Omits the byte order marks that concatenated files leave after a line or a JSON value. */
final class JoinedTextReader extends Reader {
    private static final char BYTE_ORDER_MARK = '\uFEFF';
    private static final CharMatcher FILE_ENDS = CharMatcher.anyOf("\n\r}]");

    private final Reader source;
    private char previousCharacter = '\n';

    JoinedTextReader(Reader source) {
        this.source = source;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int keptCount = 0;
        while (keptCount == 0 && length > 0) {
            int readCount = source.read(buffer, offset, length);
            if (readCount < 0) {
                return -1;
            }
            for (int index = offset; index < offset + readCount; index++) {
                if (buffer[index] != BYTE_ORDER_MARK || !FILE_ENDS.matches(previousCharacter)) {
                    previousCharacter = buffer[index];
                    buffer[offset + keptCount++] = previousCharacter;
                }
            }
        }
        return keptCount;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
