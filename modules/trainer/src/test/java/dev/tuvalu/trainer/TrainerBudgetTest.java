package dev.tuvalu.trainer;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TrainerBudgetTest {
    private static final long SMALLEST_DEFAULT_HEAP_BYTES = 1536L << 20;

    @ParameterizedTest
    @CsvSource({"2, 4", "4, 3", "12, 1"})
    void moreWorkersReduceTheBatchesInFlightInsteadOfTheirSize(int workerCount, int expectedBatchCount) {
        Config config = ConfigFactory.defaultReference();

        TrainerBudget budget = TrainerBudget.divideHeap(
                SMALLEST_DEFAULT_HEAP_BYTES,
                TrainerSettings.fromConfig(config),
                ModelSettings.fromConfig(config),
                Schema.fromConfig(config),
                workerCount,
                4);

        assertThat(budget.maxBatchEvents()).isEqualTo(8192);
        assertThat(budget.maxBatchesInFlight()).isEqualTo(expectedBatchCount);
    }

    @ParameterizedTest
    @CsvSource({"1, 4194304", "24, 4194304", "128, 786432", "1024, 98304"})
    void eventWindowsTakeAtMostASixteenthOfTheHeap(int workerCount, int expectedWindowBytes) {
        Config config = ConfigFactory.defaultReference();

        TrainerBudget budget = TrainerBudget.divideHeap(
                SMALLEST_DEFAULT_HEAP_BYTES,
                TrainerSettings.fromConfig(config),
                ModelSettings.fromConfig(config),
                Schema.fromConfig(config),
                workerCount,
                4);

        assertThat(budget.eventWindowBytes()).isEqualTo(expectedWindowBytes);
    }
}
