package dev.tuvalu.cli.local;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import org.junit.jupiter.api.Test;

class NodeProbeTest {
    @Test
    void ignoresAFailedDiskWriteOfALoadingCopy() {
        assertThatCode(() -> checkLoadingCopy("Cannot write the dormant rows of shard 0"))
                .doesNotThrowAnyException();
    }

    @Test
    void failsForACopyThatExceedsTheMemory() {
        assertThatThrownBy(() -> checkLoadingCopy("Shard 0 does not fit."))
                .hasMessageContaining("trainer-0: Shard 0 does not fit.");
    }

    private static void checkLoadingCopy(String error) {
        NodeProbe.checkShardsFit(
                "trainer-0",
                StatusResponse.newBuilder()
                        .addShards(ShardStatus.newBuilder().setState("loading").setError(error))
                        .build());
    }
}
