package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each event has a clip of its own, so its token must be reflected exactly if that row is present. */
class RestoredTokensTest {
    private final Map<Long, Token> tokensByClip = new LinkedHashMap<>();

    @TempDir
    Path directory;

    private LifecycleFixture fixture;

    @BeforeEach
    void startCluster() {
        fixture = new LifecycleFixture(directory, "checkpoint.interval=1s");
    }

    @Test
    void tokenOfAnUndoneEventIsNotReflected() throws IOException {
        sendEvent(1);
        Path snapshot = fixture.takeSnapshot();
        sendEvent(2);

        fixture.restoreSnapshot(snapshot);
        sendEvent(3);

        assertReflectedClips(1, 3);
        fixture.restartTrainersAndReplicas();
        assertReflectedClips(1, 3);
    }

    @Test
    void tokenOfAnEventThatARunningRestoreOverwritesIsNotReflected() throws IOException {
        sendEvent(1);
        Path snapshot = fixture.takeSnapshot();

        SimulatedModel model = fixture.createModel(1, () -> {
            sendEvent(2);
            assertReflectedClips(1, 2);
        });
        fixture.restoreSnapshot(snapshot, model, LifecycleFixture.DEFAULT_OPTIONS);

        assertReflectedClips(1);
    }

    @Test
    void tokenIsNotReflectedAfterARestoreThatFailedAfterItsRows() throws IOException {
        sendEvent(1);
        Path snapshot = fixture.takeSnapshot();
        sendEvent(2);
        SimulatedModel model = fixture.createModel();
        model.isLost = operation -> operation.getFinalSequencesCount() > 0;

        assertThatThrownBy(() -> fixture.restoreSnapshot(snapshot, model, LifecycleFixture.DEFAULT_OPTIONS))
                .hasMessageContaining("incomplete");

        assertReflectedClips(1);
    }

    @Test
    void tokensFollowASequenceOfRestores() throws IOException {
        sendEvent(1);
        Path first = fixture.takeSnapshot();
        sendEvent(2);
        Path second = fixture.takeSnapshot();
        fixture.restoreSnapshot(first);
        sendEvent(3);
        Path third = fixture.takeSnapshot();
        sendEvent(4);

        fixture.restoreSnapshot(third);
        assertReflectedClips(1, 3);

        fixture.restoreSnapshot(second);
        assertReflectedClips(1, 2);
    }

    @Test
    void snapshotOfAnotherClusterUndoesEveryEarlierToken() throws IOException {
        var source = new LifecycleFixture(directory, 2, ClusterSpec.DEFAULT);
        source.scenario.trainRange(100, 110);
        sendEvent(1);

        fixture.restoreSnapshot(source.takeSnapshot());
        sendEvent(2);

        assertReflectedClips(2);
    }

    @Test
    @ExpectedToFail(value = "A copy of a cluster has the tag of its original", withExceptions = AssertionError.class)
    void copyOfAClusterDoesNotReflectALaterTokenOfItsOriginal() {
        // One seed gives two clusters the same ID and history, as a copy of the disks does.
        var original = new LifecycleFixture(directory, "checkpoint.interval=1s");
        tokensByClip.put(1L, original.scenario.sendBatch(1));
        LongStream.range(100, 120).forEach(fixture.scenario::sendBatch);

        assertReflectedClips();
    }

    @Test
    @ExpectedToFail(
            value = "A fingerprint has no offset, so a duplicate gets the end of the log",
            withExceptions = AssertionError.class)
    void retryOfAnUndoneBatchIsNotReflectedWithoutItsEvent() throws IOException {
        Scenario scenario = fixture.scenario;
        Path snapshot = fixture.takeSnapshot();
        SendEventsRequest batch = scenario.requests.createBatch(1).build();
        scenario.cluster.awaitResult(scenario.traffic.sendBatch(batch), Scenario.TIMEOUT);
        fixture.restoreSnapshot(snapshot);
        sendEvent(2);

        Token token = scenario.cluster.awaitResult(scenario.traffic.sendBatch(batch), Scenario.TIMEOUT);

        RowsResponse response = scenario.readClip(scenario.cluster.getNode("replica-0"), 1, token);
        assertThat(response.getTokenReflected()).as("token_reflected").isEqualTo(response.getPresent(0));
    }

    private void sendEvent(long clip) {
        tokensByClip.put(clip, fixture.scenario.sendBatch(clip));
    }

    private void assertReflectedClips(long... expectedClips) {
        for (String node : new String[] {"replica-0", "trainer-0"}) {
            tokensByClip.forEach((clip, token) -> {
                RowsResponse response = fixture.scenario.readClip(fixture.scenario.cluster.getNode(node), clip, token);
                assertThat(response.getTokenReflected())
                        .as("token_reflected of clip=%d on %s", clip, node)
                        .isEqualTo(response.getPresent(0))
                        .isEqualTo(LongStream.of(expectedClips).anyMatch(expected -> expected == clip));
            });
        }
    }
}
