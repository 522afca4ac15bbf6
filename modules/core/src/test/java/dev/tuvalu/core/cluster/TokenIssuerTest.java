package dev.tuvalu.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.Token;
import org.junit.jupiter.api.Test;

class TokenIssuerTest {
    private final TokenIssuer issuer = TokenIssuer.create("a", /* hasUntaggedTokens= */ false, 2);
    private final TokenIssuer upgradedIssuer = TokenIssuer.create("b", /* hasUntaggedTokens= */ true, 4);

    @Test
    void acceptsItsOwnTokens() {
        assertThat(issuer.parseOwnToken(issuer.encodeToken(Token.of(1, 9)), "min_token")
                        .getOffset(1))
                .isEqualTo(9);
        assertThat(issuer.parseToken("", "min_token")).contains(Token.EMPTY);
    }

    @Test
    void recognizesTheTokenOfAnotherClusterWithAnyPartitions() {
        assertThat(issuer.parseToken(upgradedIssuer.encodeToken(Token.of(0, 1)), "min_token"))
                .isEmpty();
        assertThat(issuer.parseToken(upgradedIssuer.encodeToken(Token.of(3, 1)), "min_token"))
                .isEmpty();
        assertThat(upgradedIssuer.parseToken(issuer.encodeToken(Token.EMPTY), "min_token"))
                .isEmpty();
        assertThatThrownBy(() -> upgradedIssuer.parseOwnToken(issuer.encodeToken(Token.of(0, 1)), "observed_token"))
                .hasMessage("observed_token: the token is of another cluster");
    }

    @Test
    void onlyAnUpgradedClusterOwnsUntaggedTokens() {
        Token untagged = Token.of(1, 9);

        assertThat(upgradedIssuer.parseToken(untagged.encode(), "min_token")).contains(untagged);
        assertThat(issuer.parseToken(untagged.encode(), "min_token")).isEmpty();
    }

    @Test
    void refusesAnOwnTokenWithAnUnknownPartition() {
        assertThatThrownBy(() -> upgradedIssuer.parseToken(Token.of(4, 1).encode(), "min_token"))
                .hasMessage("min_token: the token names partition 4, but this cluster has 4 partitions");
    }
}
