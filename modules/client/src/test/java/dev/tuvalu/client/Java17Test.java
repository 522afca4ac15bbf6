package dev.tuvalu.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class Java17Test {
    private static final Path JVM_DIRECTORY = Path.of("/usr/lib/jvm");

    private static final String PROGRAM = """
            import dev.tuvalu.client.*;
            import java.time.Duration;
            import java.util.List;

            public class Program {
                public static void main(String[] urls) {
                    var settings = ClientSettings.newBuilder("token").setReadTimeout(Duration.ofMinutes(1)).build();
                    try (var client = TuvaluClient.connect(List.of(urls), settings);
                            var sender = new EventSender(client, List.of("user", "clip"), 10, Duration.ZERO)) {
                        String token = sender.sendEvent("view", 1, 2).join().encode();
                        var request = new ScoreRequestBuilder(List.of("clip")).addRequestId("user", 1).addCandidate(2)
                                .setMinToken(token, Duration.ZERO).build();
                        String replica = client.scoreCandidates(request).join().getReplica();
                        System.out.println("Java " + Runtime.version().feature() + " scored on " + replica);
                    }
                }
            }
            """;

    @Test
    @Timeout(300)
    void compilesAndRunsAnApplicationOnJava17(@TempDir Path directory) throws Exception {
        Optional<Path> launcher = findJava17();
        assumeTrue(
                launcher.isPresent() || System.getenv("TUVALU_REQUIRE_TOOLS") != null, "No JDK 17 in " + JVM_DIRECTORY);
        Path source = Files.writeString(directory.resolve("Program.java"), PROGRAM);
        try (var cluster = new FakeCluster()) {
            cluster.addNode("replica-0", "replica");
            String url = cluster.addNode("ingest-0", "ingest").getUrl();
            Process process = new ProcessBuilder(
                            launcher.orElseThrow().toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            source.toString(),
                            url)
                    .redirectErrorStream(true)
                    .start();
            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                    .contains("Java 17 scored on replica-0");
            assertThat(process.waitFor()).isZero();
        }
    }

    private static Optional<Path> findJava17() throws IOException {
        if (!Files.isDirectory(JVM_DIRECTORY)) {
            return Optional.empty();
        }
        return MoreFiles.listFiles(JVM_DIRECTORY).stream()
                .filter(home ->
                        home.getFileName().toString().contains("-17-") && Files.exists(home.resolve("bin/javac")))
                .map(home -> home.resolve("bin/java"))
                .findFirst();
    }
}
