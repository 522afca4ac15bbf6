package dev.tuvalu.table.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareMemoryTest {
    private static final long MIN_BYTES = 8 << 20;
    private static final long MAX_MEMORY_BYTES = 10L << 30;

    private long tableBytes = 4L << 30;
    private long fileBytes;
    private final SpareMemory memory = new SpareMemory(
            new CacheLimits(MIN_BYTES, MAX_MEMORY_BYTES, Runnable::run), () -> tableBytes, () -> fileBytes);

    @Test
    void cacheYieldsToGrowingTablesInFewSteps() {
        fileBytes = 100L << 30;
        long cacheBytes = memory.selectSize(0);
        assertThat(cacheBytes).isGreaterThan(5L << 30);
        int resizeCount = 0;

        for (; tableBytes < MAX_MEMORY_BYTES / 10 * 9; tableBytes += 1 << 20) {
            long nextBytes = memory.selectSize(cacheBytes);
            resizeCount += nextBytes == cacheBytes ? 0 : 1;
            cacheBytes = nextBytes;
            assertThat(tableBytes + cacheBytes).isLessThanOrEqualTo(MAX_MEMORY_BYTES);
        }

        assertThat(resizeCount).isBetween(1, 15);
    }

    @Test
    void cacheGrowsWithTheFilesAndNotBeforeTheFirstDemotionsHaveFilledIt() {
        long firstBytes = memory.selectSize(0);
        assertThat(firstBytes).isBetween(tableBytes / 4, tableBytes / 2);

        fileBytes = firstBytes;
        assertThat(memory.selectSize(firstBytes)).isEqualTo(firstBytes);
        fileBytes++;
        assertThat(memory.selectSize(firstBytes)).isEqualTo(2 * firstBytes);
    }

    @Test
    void fullNodeKeepsTheLeastCache() {
        tableBytes = MAX_MEMORY_BYTES + 1;

        assertThat(memory.selectSize(1L << 30)).isEqualTo(MIN_BYTES);
        assertThat(memory.selectSize(MIN_BYTES)).isEqualTo(MIN_BYTES);
    }
}
