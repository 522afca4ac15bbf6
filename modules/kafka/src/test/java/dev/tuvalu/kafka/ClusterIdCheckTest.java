package dev.tuvalu.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterIdCheckTest {
    @Test
    void failsOnceAnotherClusterResponds() {
        var check = new ClusterIdCheck(List.of("first", "first", "second").iterator()::next);

        check.checkId();

        assertThatThrownBy(check::checkId).hasMessageContaining("changed from first to second");
    }
}
