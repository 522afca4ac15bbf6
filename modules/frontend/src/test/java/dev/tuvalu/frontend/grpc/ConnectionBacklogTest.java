package dev.tuvalu.frontend.grpc;

import static dev.tuvalu.frontend.grpc.ConnectionBacklog.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionBacklogTest {
    @ParameterizedTest
    @CsvSource({"0, 1, 16", "40, 1, 40", "40, 2, 20", "10000, 1, 128"})
    void holdsTheMessagesOfOneWindowWithinItsBounds(int messageCount, int windowCount, int expectedLimit) {
        var backlog = new ConnectionBacklog(0);
        for (int message = 0; message < messageCount; message++) {
            backlog.addCall(1);
            backlog.removeCall(1, true);
        }

        while (!backlog.isFull(windowCount * WINDOW_NANOS)) {
            backlog.addCall(1);
        }

        assertThat(backlog.getSize()).isEqualTo(expectedLimit);
    }
}
