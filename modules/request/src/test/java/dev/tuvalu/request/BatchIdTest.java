package dev.tuvalu.request;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.Limits;
import org.junit.jupiter.api.Test;

final class BatchIdTest {
    private static final String SURROGATE_PAIR = Character.toString(0x1F600);

    @Test
    void refusesAnUnpairedSurrogate() {
        assertThatThrownBy(() -> RequestValidator.validateBatchId("phone/" + SURROGATE_PAIR.charAt(0)))
                .hasMessageContainingAll("batch_id", "unpaired surrogate");
    }

    @Test
    void countsASurrogatePairAsOneCharacter() {
        String longestId = SURROGATE_PAIR.repeat(Limits.MAX_BATCH_ID_LENGTH);

        assertThatNoException().isThrownBy(() -> RequestValidator.validateBatchId(longestId));
        assertThatThrownBy(() -> RequestValidator.validateBatchId(longestId + "a"))
                .hasMessageContaining("has 257 characters");
    }
}
