package dev.tuvalu.simulation;

import com.typesafe.config.Config;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.table.dormant.DormantDisk;
import dev.tuvalu.table.memory.CacheLimits;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.SimulatedRowFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The disk of one trainer or replica, which outlasts its processes. Its tasks finish in a random order. */
public final class SimulatedDisk {
    public static final Duration NORMAL_DELAY = Duration.ofMillis(1);

    private static final long MAX_PENDING_BYTES = 64 << 10;

    /** A lasting change of the files. */
    public enum Damage {
        ERASE,
        ROLL_BACK,
        TEAR,
        CORRUPT
    }

    private final SimulatedRowFiles files = new SimulatedRowFiles();
    private Map<String, byte[]> backup = Map.of();
    private Duration maxDelay = NORMAL_DELAY;
    private int pagesPerSecond;

    /** About 250 rows, so that reads both hit and miss the cache. */
    private long cacheBytes = 20_000;

    /** A simulated machine has no free space from which to derive {@code table.max_disk}. */
    public static boolean isEnabled(Config config) {
        return !config.getString("table.max_disk").equals("auto");
    }

    public SimulatedRowFiles getFiles() {
        return files;
    }

    public void setMaxDelay(Duration maxDelay) {
        this.maxDelay = maxDelay;
    }

    /** Applies from the node's next start. */
    public void setCacheBytes(long cacheBytes) {
        this.cacheBytes = cacheBytes;
    }

    /** Makes the reads of rows wait in one queue, which is served at {@code pagesPerSecond}. Zero removes the limit of an idle disk. */
    public void limitReadRate(int pagesPerSecond) {
        this.pagesPerSecond = pagesPerSecond;
    }

    /** Records the files to which {@link Damage#ROLL_BACK} returns. */
    public void takeBackup() {
        backup = new TreeMap<>(files.getContents());
    }

    public void damageFiles(Damage damage, RandomGenerator random) {
        Map<String, byte[]> contents = files.getContents();
        switch (damage) {
            case ERASE -> contents.clear();
            case ROLL_BACK -> {
                contents.clear();
                contents.putAll(backup);
            }
            case TEAR -> contents.replaceAll((_, bytes) -> Arrays.copyOf(bytes, random.nextInt(bytes.length + 1)));
            case CORRUPT -> contents.replaceAll((_, bytes) -> flipBit(bytes, random));
        }
    }

    TableMemory createTableMemory(SimulatedProcess process) {
        Config config = process.getContext().config();
        if (!isEnabled(config)) {
            return new TableMemory();
        }
        EventLoop loop = process.getContext().controlLoop();
        Executor executor =
                task -> loop.schedule(Duration.ofNanos(loop.getRandom().nextLong(maxDelay.toNanos())), task);
        var readQueue = new ReadQueue(loop);
        Executor readExecutor = task -> (pagesPerSecond == 0 ? executor : readQueue).execute(task);
        try {
            return new TableMemory(
                    new DormantDisk(
                            files,
                            new DormantDisk.Threads(readExecutor, executor, executor, loop),
                            new DormantDisk.Limits(config.getBytes("table.max_disk"), MAX_PENDING_BYTES)),
                    CacheLimits.createFixed(cacheBytes));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static byte[] flipBit(byte[] bytes, RandomGenerator random) {
        byte[] corrupted = bytes.clone();
        if (corrupted.length > 0) {
            corrupted[random.nextInt(corrupted.length)] ^= 1;
        }
        return corrupted;
    }

    /** Runs one task at a time, and then pauses in proportion to the pages that it has read. */
    private final class ReadQueue implements Executor {
        private final EventLoop loop;
        private final Queue<Runnable> tasks = new ArrayDeque<>();

        ReadQueue(EventLoop loop) {
            this.loop = loop;
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
            if (tasks.size() == 1) {
                loop.execute(this::runFirstTask);
            }
        }

        private void runFirstTask() {
            long previousPageCount = files.getReadPageCount();
            tasks.element().run();
            long pageCount = files.getReadPageCount() - previousPageCount;
            loop.schedule(Duration.ofSeconds(pageCount).dividedBy(pagesPerSecond), () -> {
                tasks.remove();
                if (!tasks.isEmpty()) {
                    runFirstTask();
                }
            });
        }
    }
}
