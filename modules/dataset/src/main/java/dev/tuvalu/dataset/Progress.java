package dev.tuvalu.dataset;

import java.io.Console;
import java.io.InputStream;
import java.util.Optional;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/** A progress bar, which is drawn only on a terminal. */
public final class Progress implements AutoCloseable {
    private static final int UPDATE_INTERVAL_MILLIS = 200;

    private final @Nullable ProgressBar bar;

    /** Displays counts divided by {@code unitSize}. A {@code totalCount} of 0 is unknown. */
    public Progress(String taskName, long totalCount, String unitName, int unitSize) {
        bar = Optional.ofNullable(System.console()).filter(Console::isTerminal).isEmpty()
                ? null
                : new ProgressBarBuilder()
                        .setTaskName(taskName)
                        .setInitialMax(totalCount == 0 ? -1 : totalCount)
                        .setStyle(ProgressBarStyle.ASCII)
                        .setUnit(unitName, unitSize)
                        .setUpdateIntervalMillis(UPDATE_INTERVAL_MILLIS)
                        .build();
    }

    public void addCount(long count) {
        if (bar != null) {
            bar.stepBy(count);
        }
    }

    InputStream countBytes(InputStream bytes) {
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
