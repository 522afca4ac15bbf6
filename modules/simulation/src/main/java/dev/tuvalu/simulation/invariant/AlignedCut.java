package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.ShardHistory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;

/** At the versions of a cut, every shard has exactly the cut's watermarks, which split no entry and cover the request's token. */
record AlignedCut(History history) implements Invariant {
    @Override
    public void checkCut(Token minToken, Cut cut) {
        Token token = Token.parse(cut.getToken(), "token");
        List<LogPosition> expected = IntStream.range(0, history.getSchema().partitionCount())
                .mapToObj(partition -> LogPosition.fromOffset(token.getOffset(partition)))
                .toList();
        for (int shard = 0; shard <= history.getSchema().getDenseShard(); shard++) {
            long version = cut.getVersions(shard);
            ShardHistory steps = history.getShard(shard);
            verify(version <= steps.getHead(), "The cut has an uncommitted step: shard=%s, version=%s", shard, version);
            verify(
                    steps.getWatermarks(version).equals(expected),
                    "shard=%s has watermarks=%s at version=%s; expected %s",
                    shard,
                    steps.getWatermarks(version),
                    version,
                    expected);
            verify(
                    steps.isTokenCovered(minToken, version),
                    "The cut at %s does not cover minToken=%s",
                    token,
                    minToken);
        }
    }

    /** The fingerprints at an offset are those of the earlier batches. */
    @Override
    public void checkFingerprints(ReadFingerprintsRequest request, FingerprintPage page) {
        var listed = new HashSet<Fingerprint>();
        ByteBuffer records = page.getRecords().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        for (; records.hasRemaining(); records.getInt()) {
            listed.add(new Fingerprint(records.getLong(), records.getLong()));
        }
        boolean isComplete = request.getFirstSegment() == 0
                && page.getNextSegment() == 0
                && history.getNanos()
                        < history.getConfig()
                                .getDuration("ingest.retry_horizon")
                                .toNanos();
        history.getEvents()
                .streamBatches(request.getPartition())
                .filter(batch -> !batch.hasSource() && batch.events().getSize() > 0)
                .forEach(batch -> verify(
                        listed.contains(batch.fingerprint())
                                ? batch.endOffset() <= request.getAtOffset()
                                : batch.endOffset() > request.getAtOffset() || !isComplete,
                        "The fingerprints of partition=%s at offset=%s are wrong for a batch with endOffset=%s",
                        request.getPartition(),
                        request.getAtOffset(),
                        batch.endOffset()));
    }
}
