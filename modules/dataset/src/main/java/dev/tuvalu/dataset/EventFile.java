package dev.tuvalu.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Console;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.Charsets;
import org.apache.commons.io.input.BOMInputStream;

/**
 * An event file and the names that it must use.
 *
 * @param features the ID columns, in the order in which readers return them
 * @param actions the permitted values of the action column
 */
public record EventFile(Path path, List<String> features, List<String> actions) {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int PROGRESS_INTERVAL_MILLIS = 200;

    /** Starts one pass over the file. On a terminal, a progress bar labeled {@code taskName} follows the pass. */
    public EventReader openReader(String taskName) throws IOException {
        if (!Files.exists(path)) {
            throw new NoSuchFileException(path.toString());
        }
        InputStream bytes = attachProgressBar(new FileInputStream(path.toFile()), taskName);
        try {
            return new EventReader(this, decodeText(decompressBytes(bytes)));
        } catch (IOException error) {
            bytes.close();
            throw createError(error);
        }
    }

    IOException createError(IOException cause) {
        return new IOException(path + ": " + cause.getMessage(), cause);
    }

    private static InputStream attachProgressBar(InputStream bytes, String taskName) {
        if (Optional.ofNullable(System.console()).filter(Console::isTerminal).isEmpty()) {
            return bytes;
        }
        return ProgressBar.wrap(
                bytes,
                new ProgressBarBuilder()
                        .setTaskName(taskName)
                        .setStyle(ProgressBarStyle.ASCII)
                        .setUnit(" KiB", 1024)
                        .setUpdateIntervalMillis(PROGRESS_INTERVAL_MILLIS));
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
}
