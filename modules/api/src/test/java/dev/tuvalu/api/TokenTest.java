package dev.tuvalu.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class TokenTest {
    private static final String ENCODED = "AQADAAAAAAAAAyx9FqSH";

    @Test
    void matchesTheSpecifiedEncoding() {
        assertThat(Token.of(3, 812).encode()).isEqualTo(ENCODED);
    }

    @Test
    void parsesEmptyStringAsEmptyToken() {
        assertThat(Token.parse("", "min_token")).isEqualTo(Token.EMPTY);
        assertThat(Token.parse(Token.EMPTY.encode(), "min_token")).isEqualTo(Token.EMPTY);
    }

    @Property(seed = "1", tries = 200)
    void mergesToTheMaximumOffsetsAndRoundTrips(@ForAll @Size(6) long[] first, @ForAll @Size(6) long[] second) {
        Arrays.setAll(first, partition -> Math.max(first[partition], 0));
        Arrays.setAll(second, partition -> Math.max(second[partition], 0));
        Token merged = Token.ofOffsets(first).merge(Token.ofOffsets(second));
        for (int partition = 0; partition < first.length; partition++) {
            assertThat(merged.getOffset(partition)).isEqualTo(Math.max(first[partition], second[partition]));
        }
        assertThat(Token.parse(merged.encode(), "min_token")).isEqualTo(merged);
    }

    @Test
    void encodesTheClusterTagAsAnEntryAfterThePartitions() {
        Token token = Token.of(3, 812).withClusterTag(7);

        byte[] bytes = Base64.getUrlDecoder().decode(token.encode());

        assertThat(HexFormat.of().formatHex(bytes)).startsWith("01" + "0003000000000000032c" + "01000000000000000007");
        assertThat(Token.parse(token.encode(), "min_token")).isEqualTo(token);
        assertThat(Token.parse(Token.EMPTY.withClusterTag(7).encode(), "min_token")
                        .isEmpty())
                .isTrue();
    }

    @Test
    void mergeKeepsTheClusterTagAndNeverMixesClusters() {
        Token first = Token.of(0, 5).withClusterTag(7);
        Token foreign = Token.of(0, 2).withClusterTag(9);

        assertThat(Token.of(1, 3).merge(first))
                .isEqualTo(Token.ofOffsets(new long[] {5, 3}).withClusterTag(7));
        assertThat(first.merge(foreign)).isEqualTo(foreign);
    }

    @Test
    void isCoveredOnlyWhenEveryWatermarkReachesItsOffset() {
        Token token = Token.of(0, 5).merge(Token.of(2, 9));
        assertThat(token.isCoveredBy(new long[] {5, 0, 9})).isTrue();
        assertThat(token.isCoveredBy(new long[] {5, 0, 8})).isFalse();
        assertThat(token.isCoveredBy(new long[] {5, 0})).isFalse();
    }

    @Test
    void refusesTruncatedAndAlteredText() {
        for (int index = 1; index < ENCODED.length(); index++) {
            assertRefused(ENCODED.substring(0, index), "is not a token");
            assertRefused(ENCODED.substring(0, index) + "_" + ENCODED.substring(index + 1), "is not a token");
        }
        assertRefused("not a token!", "is not a token");
    }

    @Test
    void refusesNewerFormatVersion() {
        assertRefused("AgADAAAAAAAAAyzBaMo1", "format version 2; expected 1");
    }

    @Test
    void refusesPartitionAtOrAboveTheCount() {
        Token.of(3, 1).validatePartitions(4, "min_token");
        assertThatThrownBy(() -> Token.of(4, 1).validatePartitions(4, "min_token"))
                .hasMessage("min_token: the token names partition 4, but this cluster has 4 partitions");
    }

    private static void assertRefused(String text, String expectedProblem) {
        assertThatThrownBy(() -> Token.parse(text, "min_token"))
                .hasMessageStartingWith("min_token: ")
                .hasMessageContaining(expectedProblem)
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT);
    }
}
