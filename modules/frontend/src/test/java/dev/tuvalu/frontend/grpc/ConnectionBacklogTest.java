package dev.tuvalu.frontend.grpc;

import static dev.tuvalu.frontend.grpc.ConnectionBacklog.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.frontend.grpc.ConnectionBacklog.CallKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionBacklogTest {
    @ParameterizedTest
    @CsvSource({
        "OTHER, 0, 1, 16",
        "OTHER, 40, 1, 40",
        "OTHER, 40, 2, 20",
        "OTHER, 10000, 1, 128",
        "SCORE, 400, 1, 40",
        "SCORE_BATCH, 200, 1, 60"
    })
    void holdsTheMessagesOfOneWindowWithinItsBounds(
            CallKind kind, int messageCount, int windowCount, int expectedLimit) {
        var backlog = new ConnectionBacklog(0);
        for (int message = 0; message < messageCount; message++) {
            backlog.addCall(kind);
            backlog.removeCall(kind, true);
        }

        while (!backlog.isFull(windowCount * WINDOW_NANOS)) {
            backlog.addCall(kind);
        }

        assertThat(backlog.getSize()).isEqualTo(expectedLimit);
    }
}
