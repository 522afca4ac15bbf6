package dev.tuvalu.acceptance;

import static dev.tuvalu.acceptance.CommandResult.prepareTuvalu;
import static dev.tuvalu.acceptance.CommandResult.runProcess;
import static dev.tuvalu.acceptance.CommandResult.runTuvalu;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tuvalu.cli.local.PortRanges;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The packaged command where no cluster is running. */
@Timeout(300)
class CommandLineIT {
    @TempDir
    Path directory;

    @Test
    void runsThroughASymbolicLinkAndIgnoresAnOldJavaHome() throws IOException {
        Path oldJdk = Files.createDirectories(directory.resolve("old jdk/bin")).getParent();
        Files.writeString(oldJdk.resolve("release"), "JAVA_VERSION=\"17.0.15\"\n");
        Files.createSymbolicLink(oldJdk.resolve("bin/java"), Path.of("/bin/false"));
        Path link = Files.createSymbolicLink(
                directory.resolve("link"), Path.of(prepareTuvalu().command().getFirst()));
        var builder = new ProcessBuilder(link.toString(), "--version").directory(directory.toFile());
        builder.environment().put("JAVA_HOME", oldJdk.toString());
        builder.environment().merge("PATH", System.getProperty("java.home") + "/bin", (path, jdk) -> path + ":" + jdk);

        CommandResult result = runProcess(builder);

        result.assertSuccess();
        assertThat(result.output()).matches("tuvalu \\d+\\.\\d+\\.\\d+.*\n");
    }

    @Test
    void letsTheEnvironmentReplaceTheCollectorOfARole() throws IOException {
        ProcessBuilder builder = prepareTuvalu("node", "--role", "replica");
        builder.environment().put("TUVALU_REPLICA_JAVA_OPTS", "-XX:+UseParallelGC -Xlog:gc --version");

        assertThat(runProcess(builder).output()).contains("Using Parallel");
    }

    @Test
    void refusesAnArgumentThatTheLocaleCannotDecode() throws IOException {
        var builder = new ProcessBuilder(
                "bash",
                "-c",
                "\"$0\" replay events.csv --dir feed --replay-id $'m\\xc3\\xa4rz'",
                CommandResult.LAUNCHER.toString());
        builder.environment().put("LC_ALL", "C");

        CommandResult result = runProcess(builder);

        assertThat(result.exitStatus()).isEqualTo(2);
        assertThat(result.errorOutput()).contains("LC_ALL=C.UTF-8");
    }

    @Test
    void usesItsOwnLogConfigurationInAnyDirectoryOrder() throws IOException {
        Path home = CommandResult.LAUNCHER.resolve("../..").normalize();
        Path libraries = Files.createDirectory(directory.resolve("lib"));
        for (Path jar : MoreFiles.listFiles(home.resolve("lib"))) {
            Files.createSymbolicLink(libraries.resolve(jar.getFileName()), jar);
            // That jar also has a log4j2.xml. One of so many links is almost certainly listed before Tuvalu's jar.
            if (jar.getFileName().toString().startsWith("bookkeeper-server")) {
                for (int index = 0; index < 200; index++) {
                    Files.createSymbolicLink(libraries.resolve(index + ".jar"), jar);
                }
            }
        }
        Files.createSymbolicLink(directory.resolve("libexec"), home.resolve("libexec"));
        Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("tuvalu");
        Files.copy(CommandResult.LAUNCHER, launcher);
        Path events =
                Files.writeString(directory.resolve("events.csv"), "user,clip,author,category,action\n1,2,3,4,skip\n");
        var builder = new ProcessBuilder("bash", launcher.toString(), "evaluate", events.toString());
        builder.environment()
                .put("TUVALU_LOG_FILE", directory.resolve("command.log").toString());

        runProcess(builder).assertSuccess();

        assertThat(directory.resolve("command.log")).exists();
    }

    @Test
    void initCreatesPrivateCredentialsAndKeepsExistingOnes() throws IOException {
        Path secretFile = directory.resolve("credentials/cluster-secret");
        runTuvalu("init", "--dir", secretFile.getParent()).assertSuccess();
        String secret = Files.readString(secretFile).strip();

        CommandResult result = runTuvalu("init", "--dir", secretFile.getParent());

        assertThat(result.output()).contains(secretFile.toString()).doesNotContain(secret);
        assertThat(secretFile).content().startsWith(secret);
        assertThat(Files.getPosixFilePermissions(secretFile)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void refusesBadInputOnOneLine() throws IOException {
        runTuvalu("up", "--dir", directory, "--set", "serving.max_lagg=5s").assertFailure("serving.max_lagg");
        runTuvalu("up", "--dir", directory, "--config", directory.resolve("absent.conf"))
                .assertFailure("absent.conf");
        runTuvalu("up", "--dir", directory, "--replicas", 61).assertFailure("--replicas is 61; expected 1 to 60");
        runTuvalu("status", "--dir", directory).assertFailure("has no cluster.json");
    }

    @Test
    void nodeExitsWithTheStatusThatSystemdDoesNotRestartOnAConfigurationError() throws IOException {
        assertThat(ExternalTools.REPOSITORY.resolve("deploy/tuvalu@.service"))
                .content()
                .contains("RestartPreventExitStatus=2\n");
        Map<String, String> causesByArgument = Map.of(
                "--set=serving.max_lagg=5s",
                "serving.max_lagg",
                "--config=" + directory.resolve("absent.conf"),
                "absent.conf",
                "--secret-file=" + directory.resolve("absent-secret"),
                "absent-secret");

        for (Map.Entry<String, String> entry : causesByArgument.entrySet()) {
            CommandResult result = runTuvalu("node", "--role=ingest", entry.getKey());

            assertThat(result.exitStatus()).isEqualTo(2);
            assertThat(result.errorOutput()).hasLineCount(1).contains(entry.getValue());
        }
    }

    @Test
    void evaluateWritesNothingToStandardError() throws IOException {
        Path events = Files.writeString(directory.resolve("events.csv"), """
                timestamp_ms,user,clip,author,category,action
                1650000000000,1,2,3,4,skip
                1650000001000,1,5,6,7,like
                """);

        CommandResult result = runTuvalu("evaluate", events, "--json");

        result.assertSuccess();
        assertThat(result.errorOutput()).isEmpty();
    }

    @Test
    void startsNothingWhenAPortIsInUse() throws IOException {
        int basePort = PortRanges.reserveBasePort();
        try (var _ = new ServerSocket(basePort + 81, 1, InetAddress.getLoopbackAddress())) {
            runTuvalu("up", "--dir", directory, "--base-port", basePort)
                    .assertFailure("Port %d of replica-0 is in use".formatted(basePort + 81));
        }

        assertThat(directory.resolve("cluster.json")).doesNotExist();
    }

    @Test
    void createsTheClusterAfterTheFirstStartWasStoppedBeforeAQuorum() throws IOException {
        try {
            runTuvalu(
                    "up",
                    "--dir",
                    directory,
                    "--base-port",
                    PortRanges.reserveBasePort(),
                    "--replicas=1",
                    "--timeout=0");
            runTuvalu("down", "--dir", directory).assertSuccess();
            // The quorum may have formed meanwhile.
            MoreFiles.deleteDirectoryContents(directory.resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);

            runTuvalu("up", "--dir", directory).assertSuccess();

            assertThat(directory.resolve("creating")).doesNotExist();
        } finally {
            runTuvalu("down", "--dir", directory);
        }
    }

    @Test
    void reportsWhyANodeExitedAndUndoesTheCreation() throws IOException {
        ProcessBuilder builder = prepareTuvalu("up", "--dir", directory, "--base-port", PortRanges.reserveBasePort());
        builder.environment().put("TUVALU_TRAINER_JAVA_OPTS", "-XX:+NoSuchFlag");

        runProcess(builder).assertFailure("exited before it was ready", "NoSuchFlag");

        assertThat(directory.resolve("cluster.json")).doesNotExist();
        assertThat(ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
                .noneMatch(commandLine -> commandLine.contains(directory.toString()));
    }
}
