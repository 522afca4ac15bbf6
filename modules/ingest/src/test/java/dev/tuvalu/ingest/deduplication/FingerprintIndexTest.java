package dev.tuvalu.ingest.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.proto.LegacyBatch;
import dev.tuvalu.core.proto.LegacyEventEntry;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.TestBatches;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FingerprintIndexTest {
    private static final Duration HORIZON = Duration.ofSeconds(10);

    private final Simulator simulator = new Simulator(1);
    private final NodeContext context = simulator
            .startProcess("ingest", ConfigFactory.defaultReference(), 1, _ -> {})
            .getContext();
    private final AppendBatchRequest batch = BatchEncoder.encodeBatch(context.schema(), TestBatches.createBatch(0));
    private final FingerprintIndex index =
            new FingerprintIndex(context.controlLoop(), () -> HORIZON, PartitionHeader.getDefaultInstance());

    @Test
    void recognizesBatchOfFormatVersion1AcrossCheckpointsUntilTheHorizon() {
        index.addBatches(EventEntryCodec.decodeEntry(LegacyEventEntry.newBuilder()
                .setFormatVersion(1)
                .addBatches(LegacyBatch.newBuilder()
                        .setRoutingHashHigh(batch.getRoutingHashHigh())
                        .setRoutingHashLow(batch.getRoutingHashLow()))
                .build()
                .toByteString()));
        FingerprintIndex restored = restoreCheckpoint(restoreCheckpoint(index, 1), 2);

        simulator.runFor(HORIZON);
        restored.addBatches(List.of());
        assertThat(restored.contains(batch)).isTrue();

        simulator.runFor(Duration.ofSeconds(1));
        restored.addBatches(List.of());
        assertThat(restored.contains(batch)).isFalse();
    }

    @Test
    void doesNotCompareRoutingHashesWithFingerprints() {
        index.addBatches(List.of(batch.getBatch()));

        assertThat(index.contains(AppendBatchRequest.newBuilder()
                        .setRoutingHashHigh(batch.getBatch().getFingerprintHigh())
                        .setRoutingHashLow(batch.getBatch().getFingerprintLow())
                        .build()))
                .isFalse();
    }

    private FingerprintIndex restoreCheckpoint(FingerprintIndex source, int formatVersion) {
        var header = PartitionHeader.newBuilder().setFormatVersion(formatVersion);
        source.writeHeader(header);
        if (formatVersion == 1) {
            header.clearLastRoutingHashSecond();
        }
        var restored = new FingerprintIndex(
                context.controlLoop(),
                () -> HORIZON,
                FingerprintCheckpointCodec.decodeHeader(header.build().toByteString()));
        for (int segment = 0; segment < FingerprintSet.SEGMENT_COUNT; segment++) {
            restored.getSet().loadSegment(segment, source.getSet().encodeSegment(segment));
        }
        return restored;
    }
}
