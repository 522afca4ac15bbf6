package dev.tuvalu.dataset.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.Progress;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.Charsets;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Selects a file's reader by its content. */
record RecordReaderFactory(RecordType type, InputOptions options, Notices notices, Progress progress) {
    private static final int BUFFER_BYTES = 1 << 16;
    /** Bounds the title lines and the header, from which the format is determined. */
    private static final int PREVIEW_LENGTH = 1 << 16;

    /** The length of a tar header, which has the last of the signatures. */
    private static final int SIGNATURE_BYTES = 512;

    private static final String PARQUET_SIGNATURE = "PAR1";
    private static final Pattern JSON_START = Pattern.compile("\\s*(\\{|\\[\\s*[{\\]])");

    /** Returns null for a file without text, as Spark writes for an empty partition. The caller closes the stream. */
    @Nullable
    RecordReader openReader(Path path, InputStream bytes) throws IOException {
        String fileName = InputFiles.getDisplayName(path);
        InputStream rawContent = new BufferedInputStream(progress.countBytes(bytes), BUFFER_BYTES);
        if (InputFiles.isRegularFile(path) && isParquet(peekSignature(rawContent))) {
            checkNoHeaderOption(fileName, "Parquet");
            ParquetRecordReader reader = ParquetRecordReader.openFile(path, type.getColumns());
            reader.recordDurations(notices);
            return reader;
        }
        byte[] signature;
        BufferedReader text;
        String preview;
        try {
            InputStream content = decompressBytes(rawContent);
            signature = peekSignature(content);
            text = decodeText(content);
            preview = readPreview(text);
        } catch (IOException error) {
            throw new IOException(fileName + ": the content is unreadable: " + error, error);
        }
        checkNoContainer(fileName, signature);
        if (preview.isBlank() && preview.length() < PREVIEW_LENGTH) {
            return null;
        }
        if (JSON_START.matcher(preview).lookingAt()) {
            checkNoHeaderOption(fileName, "JSON");
            boolean parsesEachLine =
                    options.skipInvalid() && preview.stripLeading().startsWith("{");
            return new JsonRecordReader(fileName, text, type.getColumns(), parsesEachLine);
        }
        var header = DelimitedHeader.findHeader(fileName, preview.lines().toList(), type.getColumns(), options);
        return new DelimitedRecordReader(fileName, text, header, type, notices, InputFiles.isRegularFile(path));
    }

    private void checkNoHeaderOption(String fileName, String format) throws IOException {
        if (!options.header().isEmpty()) {
            throw new IOException("%s: --header applies to delimited text, but the file is %s; use --column"
                    .formatted(fileName, format));
        }
    }

    private static void checkNoContainer(String fileName, byte[] signature) throws IOException {
        if (ZipArchiveInputStream.matches(signature, signature.length)
                || TarArchiveInputStream.matches(signature, signature.length)) {
            throw new IOException(fileName
                    + " is a zip or tar archive; extract the event files from it, or save a spreadsheet as CSV");
        }
        if (isParquet(signature)) {
            throw new IOException(
                    fileName + " is Parquet, which is read from its end; pass it as an uncompressed regular file");
        }
    }

    private static boolean isParquet(byte[] signature) {
        return new String(signature, UTF_8).startsWith(PARQUET_SIGNATURE);
    }

    private static byte[] peekSignature(InputStream bytes) throws IOException {
        bytes.mark(SIGNATURE_BYTES);
        byte[] signature = bytes.readNBytes(SIGNATURE_BYTES);
        bytes.reset();
        return signature;
    }

    private static InputStream decompressBytes(InputStream bytes) throws IOException {
        String format;
        try {
            format = CompressorStreamFactory.detect(bytes);
        } catch (CompressorException unknownSignature) {
            return bytes;
        }
        // Without the argument, only the first of several concatenated streams is read.
        var factory = new CompressorStreamFactory(/* decompressUntilEOF= */ true);
        return new BufferedInputStream(factory.createCompressorInputStream(format, bytes), BUFFER_BYTES);
    }

    private static BufferedReader decodeText(InputStream bytes) throws IOException {
        BOMInputStream content = BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        return new BufferedReader(new JoinedTextReader(
                new InputStreamReader(content, Charsets.toCharset(content.getBOMCharsetName(), UTF_8))));
    }

    private static String readPreview(BufferedReader text) throws IOException {
        char[] characters = new char[PREVIEW_LENGTH];
        text.mark(PREVIEW_LENGTH);
        int length = IOUtils.read(text, characters);
        text.reset();
        return new String(characters, 0, length);
    }
}
