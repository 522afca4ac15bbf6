package dev.tuvalu.trainer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageQueueTest {
    private final Queue<Runnable> firstLoopTasks = new ArrayDeque<>();
    private final Queue<Runnable> lastLoopTasks = new ArrayDeque<>();
    private final StageQueue queue = new StageQueue(List.<Executor>of(firstLoopTasks::add, lastLoopTasks::add));
    private final List<Integer> finishedStages = new ArrayList<>();

    @Test
    void prefersTheLastLoopWheneverItIsFree() {
        submitStages(0, 1);
        lastLoopTasks.remove().run();
        submitStages(1, 2);
        lastLoopTasks.remove().run();

        assertThat(finishedStages).containsExactly(0, 1);
        assertThat(firstLoopTasks).isEmpty();
    }

    @Test
    void busyLoopDelaysOnlyItsOwnStage() {
        submitStages(0, 5);

        for (int index = 1; index < 5; index++) {
            assertThat(firstLoopTasks).hasSize(1);
            firstLoopTasks.remove().run();
        }

        assertThat(finishedStages).containsExactly(1, 2, 3, 4);
        assertThat(firstLoopTasks).isEmpty();
        assertThat(lastLoopTasks).hasSize(1);
    }

    private void submitStages(int fromIndex, int toIndex) {
        IntStream.range(fromIndex, toIndex).forEach(index -> queue.submitStage(() -> finishedStages.add(index)));
    }
}
