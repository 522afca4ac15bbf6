package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.ShardHistory;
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
}
