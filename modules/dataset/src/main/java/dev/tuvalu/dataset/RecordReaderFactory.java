package dev.tuvalu.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.Charsets;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Selects a file's reader by its content. */
record RecordReaderFactory(EventParser eventParser, ReadOptions options, Notices notices, Progress progress) {
    private static final int BUFFER_BYTES = 1 << 16;
    /** Bounds the title lines and the header, from which the format is determined. */
    private static final int PREVIEW_LENGTH = 1 << 16;

    private static final Pattern JSON_START = Pattern.compile("\\s*(\\{|\\[\\s*[{\\]])");

    /** Returns null for a file without text, as Spark writes for an empty partition. The caller closes the stream. */
    @Nullable
    RecordReader openReader(Path path, InputStream bytes) throws IOException {
        String fileName = InputFiles.getDisplayName(path);
        BufferedReader text;
        String preview;
        try {
            text = decodeText(decompressBytes(progress.countBytes(bytes)));
            preview = readPreview(text);
        } catch (IOException error) {
            throw new IOException(fileName + ": the content is unreadable: " + error, error);
        }
        if (preview.isBlank() && preview.length() < PREVIEW_LENGTH) {
            return null;
        }
        if (JSON_START.matcher(preview).lookingAt()) {
            checkNoHeaderOption(fileName, "JSON");
            boolean parsesEachLine =
                    options.skipInvalid() && preview.stripLeading().startsWith("{");
            return new JsonRecordReader(fileName, text, eventParser.getColumns(), parsesEachLine);
        }
        var header = DelimitedHeader.findHeader(fileName, preview.lines().toList(), eventParser.getColumns(), options);
        return new DelimitedRecordReader(fileName, text, header, eventParser, notices);
    }

    private void checkNoHeaderOption(String fileName, String format) throws IOException {
        if (!options.header().isEmpty()) {
            throw new IOException("%s: --header applies to delimited text, but the file is %s; use --column"
                    .formatted(fileName, format));
        }
    }

    private static InputStream decompressBytes(InputStream bytes) throws IOException {
        var buffered = new BufferedInputStream(bytes, BUFFER_BYTES);
        buffered.mark(Short.BYTES);
        int magic = buffered.read() | (buffered.read() << Byte.SIZE);
        buffered.reset();
        return magic == GZIPInputStream.GZIP_MAGIC ? new GZIPInputStream(buffered, BUFFER_BYTES) : buffered;
    }

    private static BufferedReader decodeText(InputStream bytes) throws IOException {
        BOMInputStream content = BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        return new BufferedReader(
                new InputStreamReader(content, Charsets.toCharset(content.getBOMCharsetName(), UTF_8)));
    }

    private static String readPreview(BufferedReader text) throws IOException {
        char[] characters = new char[PREVIEW_LENGTH];
        text.mark(PREVIEW_LENGTH);
        int length = IOUtils.read(text, characters);
        text.reset();
        return new String(characters, 0, length);
    }
}
