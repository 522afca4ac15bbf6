package dev.tuvalu.client;

import static dev.tuvalu.client.FakeCluster.FEATURES;
import static dev.tuvalu.client.FakeCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EventSenderTest {
    private static final Duration LONG_LINGER = Duration.ofHours(1);

    private final FakeCluster cluster = new FakeCluster();
    private final FakeCluster.Node ingest = cluster.addNode("ingest-0", "ingest");
    private final TuvaluClient client = cluster.connectClient(FakeCluster.createSettings());

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void sendsFullBatchAndGivesEveryCallerItsToken() {
        try (var sender = new EventSender(client, FEATURES, 2, LONG_LINGER)) {
            var first = sender.sendEvent("view", 1, 10);
            assertThat(ingest.batches).isEmpty();
            var second = sender.sendEvent("view", 2, 20);
            assertThat(first).succeedsWithin(TIMEOUT).isEqualTo(second.join());
        }
    }

    @Test
    void mayOmitOnlyOptionalFeatures() {
        try (var sender = new EventSender(client, FEATURES, 1, LONG_LINGER)) {
            assertThat(sender.sendEvent("view", 1, 10)).succeedsWithin(TIMEOUT);
        }
        assertThat(client.getTopology().getFeaturesCount()).isGreaterThan(FEATURES.size());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new EventSender(client, List.of(FEATURES.getFirst(), "device"), 1, LONG_LINGER));
    }

    @Test
    void sendsPartialBatchAfterLinger() {
        try (var sender = new EventSender(client, FEATURES, 100, Duration.ofMillis(1))) {
            assertThat(sender.sendEvent("view", 1, 10)).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void sendsEveryEventOfConcurrentCallersInExactlyOneBatch() {
        try (var sender = new EventSender(client, FEATURES, 37, Duration.ofMillis(1))) {
            LongStream.range(0, 5_000).parallel().forEach(user -> {
                var _ = sender.sendEvent("view", user, 0);
            });
        }
        List<SendEventsRequest> batches = ingest.batches.stream().distinct().toList();
        assertThat(batches).extracting(SendEventsRequest::getBatchId).doesNotHaveDuplicates();
        assertThat(batches.stream()
                        .flatMap(batch -> batch.getColumns(0).getIdsList().stream())
                        .sorted())
                .isEqualTo(LongStream.range(0, 5_000).boxed().toList());
    }

    @Test
    void refusesInvalidEventWithoutFailingItsBatch() {
        var sender = new EventSender(client, FEATURES, 100, LONG_LINGER);
        var valid = sender.sendEvent("view", 1, 10);
        assertThatIllegalArgumentException().isThrownBy(() -> sender.sendEvent("yawn", 1, 10));
        assertThatIllegalArgumentException().isThrownBy(() -> sender.sendEvent("view", 1));
        var values = new FeatureValues().setIds(FEATURES.getFirst(), 1);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> sender.sendEvent(new LabeledEvent(values, "view")))
                .withMessageContaining("has 0 IDs");
        values.setStringIds(FEATURES.getLast(), "a");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> sender.sendEvent(new LabeledEvent(values, "view")))
                .withMessageContaining("expected integers");
        values.setIds(FEATURES.getLast(), 10);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> sender.sendEvent(new LabeledEvent(values, Map.of("like", true))))
                .withMessageContaining("objectives");
        values.setIds("unknown", 10);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> sender.sendEvent(new LabeledEvent(values, "view")))
                .withMessageContaining("unknown");
        sender.close();
        assertThat(valid).isCompleted();
        assertThat(ingest.batches.getFirst().getActions()).hasSize(1);
        assertThatIllegalStateException().isThrownBy(() -> sender.sendEvent("view", 1, 10));
    }

    @Test
    void followsAChangeOfTheActions() {
        try (var sender = new EventSender(client, FEATURES, 1, LONG_LINGER)) {
            cluster.actions = List.of("buy");
            await().atMost(TIMEOUT).until(() -> client.getTopology().containsActionLabels("buy"));

            assertThatIllegalArgumentException().isThrownBy(() -> sender.sendEvent("view", 1, 10));
            assertThat(sender.sendEvent("buy", 1, 10)).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void removedActionFailsOnlyItsEventsOfAnOpenBatch() {
        changeActions("view", "share");
        var first = new LabeledEvent(
                new FeatureValues().setIds("user", 1).setIds("clip", 10).setStringIds("device", "a"), "share");
        var second = new LabeledEvent(new FeatureValues().setIds("user", 2).setIds("clip", 20), "view")
                .withSkip(true)
                .withWeight(3);
        var third = new LabeledEvent(
                new FeatureValues().setIds("user", 3).setIds("clip", 30).setStringIds("device", "c"), "view");
        List<String> features = List.of("user", "clip", "device");
        try (var sender = new EventSender(client, features, 100, LONG_LINGER)) {
            var tokens = List.of(sender.sendEvent(first), sender.sendEvent(second), sender.sendEvent(third));
            cluster.removedActions = List.of("share");
            changeActions("view");

            assertThat(sender.flushEvents()).failsWithin(TIMEOUT);

            assertThat(tokens).map(CompletableFuture::isCompletedExceptionally).containsExactly(true, false, false);
            SendEventsRequest saved = ingest.batches.getFirst();
            assertThat(saved.getSkips().toByteArray()).containsExactly(1, 2);
            assertThat(saved)
                    .isEqualTo(new EventBatchBuilder(features)
                            .addEvent(second)
                            .addEvent(third)
                            .build(saved.getBatchId()));
        }
    }

    @Test
    void actionThatIsRemovedBeforeTheClientLearnsItFailsOnlyItsEvents() {
        changeActions("view", "share");
        cluster.removedActions = List.of("share");
        try (var sender = new EventSender(client, FEATURES, 2, LONG_LINGER)) {
            var valid = sender.sendEvent("view", 1, 10);
            var invalid = sender.sendEvent("share", 2, 20);

            assertThat(valid).succeedsWithin(TIMEOUT);
            assertThat(invalid).failsWithin(TIMEOUT);
            assertThat(ingest.batches)
                    .map(batch -> batch.getColumns(0).getIdsList())
                    .containsExactly(List.of(1L));
        }
    }

    @Test
    void refusedBatchIsNotDividedIfAnEarlierAttemptMayHaveBeenSaved() {
        changeActions("view", "share");
        ingest.errorCode = ErrorCode.UNAVAILABLE;
        try (var sender = new EventSender(client, FEATURES, 2, LONG_LINGER)) {
            var valid = sender.sendEvent("view", 1, 10);
            var _ = sender.sendEvent("share", 2, 20);
            await().atMost(TIMEOUT).until(() -> ingest.batches.size() > 1);

            cluster.removedActions = List.of("share");

            assertThat(valid).failsWithin(TIMEOUT);
            assertThat(ingest.batches).allMatch(batch -> batch.getActionNamesCount() == 2);
        }
    }

    private void changeActions(String... actions) {
        cluster.actions = List.of(actions);
        await().atMost(TIMEOUT)
                .until(() -> client.getTopology().getActionLabelsMap().keySet().equals(Set.of(actions)));
    }

    @Test
    void flushCompletesOnlyAfterTheFuturesOfItsEvents() {
        try (var sender = new EventSender(client, FEATURES, 100, LONG_LINGER)) {
            var event = sender.sendEvent("view", 1, 10);

            assertThat(sender.flushEvents().thenApply(_ -> event.isDone()))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(true);
        }
    }

    @Test
    void reportsFailedBatchToItsCallers() {
        ingest.errorCode = ErrorCode.INTERNAL;
        try (var sender = new EventSender(client, FEATURES, 1, LONG_LINGER)) {
            assertThat(sender.sendEvent("view", 1, 10))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .havingCause()
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INTERNAL);
        }
    }

    @Test
    void flushAfterAReportedFailureCoversOnlyLaterEvents() {
        ingest.errorCode = ErrorCode.INTERNAL;
        try (var sender = new EventSender(client, FEATURES, 100, LONG_LINGER)) {
            var _ = sender.sendEvent("view", 1, 10);
            assertThat(sender.flushEvents()).failsWithin(TIMEOUT);
            ingest.errorCode = null;

            var _ = sender.sendEvent("view", 2, 20);

            assertThat(sender.flushEvents()).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void releasesASavedBatchBeforeItsLingerEnds() {
        try (var sender = new EventSender(client, FEATURES, 1, LONG_LINGER)) {
            var token = new WeakReference<>(sender.sendEvent("view", 1, 10).join());

            await().atMost(TIMEOUT).until(() -> {
                System.gc();
                return token.refersTo(null);
            });
            assertThat(sender.flushEvents()).isCompleted();
        }
    }

    @Test
    void failureCarriesTheRequestThatTheClusterReceived() {
        ingest.errorCode = ErrorCode.INTERNAL;
        try (var sender = new EventSender(client, FEATURES, 2, LONG_LINGER)) {
            var first = sender.sendEvent("view", 1, 10);
            var second = sender.sendEvent("view", 2, 20);
            assertThat(first).failsWithin(TIMEOUT);
            assertThat(second).failsWithin(TIMEOUT);
            assertThat(second.exceptionNow()).isSameAs(first.exceptionNow());
            SendEventsRequest request = ((FailedBatchException) first.exceptionNow()).getRequest();

            ingest.errorCode = null;

            assertThat(client.sendEvents(request)).succeedsWithin(TIMEOUT);
            assertThat(request.getColumns(0).getIdsList()).containsExactly(1L, 2L);
            assertThat(ingest.batches).hasSizeGreaterThan(1).containsOnly(request);
        }
    }
}
