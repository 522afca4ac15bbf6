package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoopbackClusterTest {
    private static final int MAX_ROUND_COUNT = 20_000;

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void answersEveryRequestOfARoundOnceItsReplicasHaveLoaded(int copies, @TempDir Path directory) throws IOException {
        Path secret = Files.writeString(directory.resolve("secret"), "s".repeat(43));
        Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-------"));
        List<String> overrides = List.of(
                "security { secret_file = \"%s\", api_token_file = \"%s\" }, serving.copies=%d"
                        .formatted(secret, secret, copies),
                "table.segments=4");

        try (var cluster = new LoopbackCluster(Configuration.loadConfig(null, overrides))) {
            assertThat(IntStream.range(0, MAX_ROUND_COUNT).anyMatch(_ -> cluster.runRound()))
                    .isTrue();
        }
    }
}
