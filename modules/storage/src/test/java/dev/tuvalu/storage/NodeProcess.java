package dev.tuvalu.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigRenderOptions;
import com.typesafe.config.ConfigValueFactory;
import dev.tuvalu.storage.disk.DiskRecord;
import dev.tuvalu.testkit.ProcessThrottle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A coordinator or storage node as a child process, with the faults that tests apply to it. */
final class NodeProcess {
    private static final List<String> JVM_FLAGS = List.of(
            "-Xmx256m",
            "-XX:MaxDirectMemorySize=768m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-opens=java.base/java.io=ALL-UNNAMED");

    private final Path dataDirectory;
    private Map<String, String> environment = Map.of();
    private Config config;
    private Process process;
    private int startCount;

    NodeProcess(Config config) {
        this.config = config;
        dataDirectory = Path.of(config.getString("node.data_directory"));
    }

    Path getDataDirectory() {
        return dataDirectory;
    }

    long getPid() {
        return process.pid();
    }

    int getPort() {
        return config.getInt("node.port");
    }

    String getZone() {
        return config.getString("node.zone");
    }

    /** Applies from the next start. */
    void setZone(String zone) {
        config = config.withValue("node.zone", ConfigValueFactory.fromAnyRef(zone));
    }

    /** Applies from the next start. */
    void setEnvironment(Map<String, String> environment) {
        this.environment = environment;
    }

    /** Each override is one line of configuration, for this start only. */
    NodeProcess start(String... overrides) throws IOException {
        startCount++;
        Path configFile = resolveSibling(".conf");
        Config merged = ConfigFactory.parseString(String.join("\n", overrides)).withFallback(config);
        Files.writeString(configFile, merged.root().render(ConfigRenderOptions.concise()));
        // Linux divides the CPU equally among sessions, and the nodes of a local cluster have one each.
        ProcessBuilder builder = new ProcessBuilder(
                "setsid",
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        builder.command().addAll(JVM_FLAGS);
        builder.command().addAll(List.of(NodeMain.class.getName(), configFile.toString()));
        builder.environment().putAll(environment);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        process = builder.redirectErrorStream(true)
                .redirectOutput(getLogFile().toFile())
                .start();
        return this;
    }

    boolean isAlive() {
        return process != null && process.isAlive();
    }

    boolean isReady() throws IOException {
        return isAlive() && readLog().contains(NodeMain.READY_LINE);
    }

    void waitUntilReady() {
        waitForLog(NodeMain.READY_LINE);
    }

    void waitForLog(String text) {
        TestCluster.waitUntil(() -> assertThat(readLog()).as("%s", getLogFile()).contains(text));
    }

    /** Returns the output of the latest start. */
    String readLog() throws IOException {
        return Files.readString(getLogFile());
    }

    int waitForExit() throws InterruptedException {
        assertThat(process.waitFor(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .as("%s has exited", dataDirectory)
                .isTrue();
        return process.exitValue();
    }

    void kill() throws InterruptedException {
        if (isAlive()) {
            process.toHandle().destroyForcibly();
            waitForExit();
        }
    }

    void stop() throws InterruptedException {
        process.toHandle().destroy();
        waitForExit();
    }

    void pause() throws IOException, InterruptedException {
        runCommand("sh", "-c", "kill -STOP " + process.pid());
    }

    void resume() throws IOException, InterruptedException {
        runCommand("sh", "-c", "kill -CONT " + process.pid());
    }

    /** Lets the process run for 30 ms in every 180, until the result is closed. */
    AutoCloseable limitCpu() throws IOException {
        return new ProcessThrottle(process.pid(), Duration.ofMillis(150));
    }

    void wipeDisk() throws IOException {
        MoreFiles.deleteRecursively(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    void backUpDisk() throws IOException, InterruptedException {
        runCommand("rm", "-rf", resolveSibling(".backup").toString());
        runCommand(
                "cp", "-Rp", dataDirectory.toString(), resolveSibling(".backup").toString());
    }

    void restoreBackup() throws IOException {
        wipeDisk();
        Files.move(resolveSibling(".backup"), dataDirectory);
    }

    /** Restores the backup so that its files appear to be the originals, as after the rollback of a block device. */
    void restoreBackupAsSnapshot() throws IOException {
        restoreBackup();
        DiskRecord record = readDiskRecord();
        record.withProgress(record.counter(), record.stopped()).write(getServerDirectory());
    }

    DiskRecord readDiskRecord() throws IOException {
        return DiskRecord.read(getServerDirectory()).orElseThrow();
    }

    /** Returns once ZooKeeper's counter for this node is above the one that its disk has now. */
    void waitForCounterIncrement() throws IOException {
        long counter = readDiskRecord().counter();
        TestCluster.waitUntil(() -> assertThat(readDiskRecord().counter()).isGreaterThan(counter + 1));
    }

    static void runCommand(String... command) throws IOException, InterruptedException {
        Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
        List<String> output = child.inputReader().readAllLines();
        assertThat(child.waitFor()).as("%s: %s", List.of(command), output).isZero();
    }

    private Path getServerDirectory() {
        return dataDirectory.resolve(config.getString("node.role").equals("coordinator") ? "zookeeper" : "bookie");
    }

    private Path getLogFile() {
        return resolveSibling("." + startCount + ".log");
    }

    private Path resolveSibling(String suffix) {
        return dataDirectory.resolveSibling(dataDirectory.getFileName() + suffix);
    }
}
