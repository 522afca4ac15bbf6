package dev.tuvalu.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class EpochMonitorTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final int CONSUMED_EPOCH = 5;

    private int leaderEpoch;
    private final EpochMonitor monitor = new EpochMonitor(
            _ -> Map.of(
                    PARTITION,
                    CompletableFuture.completedFuture(new ListOffsetsResultInfo(0, 0, Optional.of(leaderEpoch)))),
            _ -> "source");

    @Test
    void failsOnlyIfTheLeadersEpochStaysBelowTheConsumedOne() {
        checkEpochs(CONSUMED_EPOCH - 1, EpochMonitor.MAX_LOWER_EPOCH_COUNT - 1);
        checkEpochs(CONSUMED_EPOCH, 1);
        checkEpochs(CONSUMED_EPOCH - 1, EpochMonitor.MAX_LOWER_EPOCH_COUNT);

        assertThatThrownBy(() -> checkEpochs(CONSUMED_EPOCH - 1, 1))
                .hasMessageContaining("events-0 has epoch 4, but records of epoch 5 were consumed");
    }

    @Test
    void reportsALeaderThatDoesNotRespond() {
        var response = new CompletableFuture<ListOffsetsResultInfo>();
        var pendingMonitor = new EpochMonitor(_ -> Map.of(PARTITION, response), _ -> "source");
        Map<TopicPartition, Integer> consumedEpochs = Map.of(PARTITION, CONSUMED_EPOCH);
        pendingMonitor.checkEpochs(consumedEpochs);

        assertThat(pendingMonitor.checkEpochs(consumedEpochs)).isFalse();
        response.complete(new ListOffsetsResultInfo(0, 0, Optional.of(CONSUMED_EPOCH)));
        assertThat(pendingMonitor.checkEpochs(consumedEpochs)).isTrue();
    }

    private void checkEpochs(int epoch, int checkCount) {
        leaderEpoch = epoch;
        for (int index = 0; index < checkCount; index++) {
            monitor.checkEpochs(Map.of(PARTITION, CONSUMED_EPOCH));
        }
    }
}
