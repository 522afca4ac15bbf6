package dev.tuvalu.dataset;

import com.google.common.base.Stopwatch;
import java.io.Console;
import java.io.InputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/** A progress bar on standard error. */
public final class Progress implements AutoCloseable {
    private static final int UPDATE_INTERVAL_MILLIS = 200;

    private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);
    private static final int LOG_LINE_LENGTH = 100;

    private final @Nullable ProgressBar bar;

    /** Displays counts divided by {@code unitSize}, only on a terminal. A {@code totalCount} of 0 is unknown. */
    public Progress(String taskName, long totalCount, String unitName, int unitSize) {
        this(
                isTerminal()
                        ? createBuilder(taskName, totalCount, unitName, unitSize)
                                .build()
                        : null);
    }

    private Progress(@Nullable ProgressBar bar) {
        this.bar = bar;
    }

    /** Without a terminal, the result prints a line to standard error after each {@code LOG_INTERVAL}. */
    public static Progress createLoggedProgress(String taskName, long totalCount, String unitName, int unitSize) {
        ProgressBarBuilder builder = createBuilder(taskName, totalCount, unitName, unitSize);
        if (!isTerminal()) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            Consumer<String> printLine = line -> {
                if (stopwatch.elapsed().compareTo(LOG_INTERVAL) >= 0) {
                    System.err.println(line);
                }
            };
            builder.setUpdateIntervalMillis((int) LOG_INTERVAL.toMillis())
                    .continuousUpdate()
                    .setConsumer(new DelegatingProgressBarConsumer(printLine, LOG_LINE_LENGTH));
        }
        return new Progress(builder.build());
    }

    private static boolean isTerminal() {
        return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    }

    private static ProgressBarBuilder createBuilder(String taskName, long totalCount, String unitName, int unitSize) {
        return new ProgressBarBuilder()
                .setTaskName(taskName)
                .setInitialMax(totalCount == 0 ? -1 : totalCount)
                .setStyle(ProgressBarStyle.ASCII)
                .setUnit(unitName, unitSize)
                .setUpdateIntervalMillis(UPDATE_INTERVAL_MILLIS);
    }

    public void addCount(long count) {
        if (bar != null) {
            bar.stepBy(count);
        }
    }

    public InputStream countBytes(InputStream bytes) {
        return new ProxyInputStream(bytes) {
            @Override
            protected void afterRead(int byteCount) {
                addCount(Math.max(0, byteCount));
            }
        };
    }

    @Override
    public void close() {
        if (bar != null) {
            bar.close();
        }
    }
}
