package dev.tuvalu.trainer;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.service.RowService;
import dev.tuvalu.shard.PeerRowReader;
import dev.tuvalu.shard.PublicRows;
import dev.tuvalu.shard.RowRead;
import java.util.concurrent.CompletableFuture;

/** Answers the public row reads of a trainer, for every shard, from the owners' and standbys' committed copies. */
final class TrainerRows implements RowService {
    private final NodeContext context;
    private final EventLoop loop;
    private final PeerRowReader reader;

    TrainerRows(TrainerContext context, EventLoop loop) {
        this.context = context.node();
        this.loop = loop;
        this.reader = context.createRowReader(loop);
    }

    @Override
    public CompletableFuture<RowsResponse> getRows(RowsRequest request) {
        var read = new RowRead(context.schema());
        PublicRows.beginRead(read, request, context, true);
        var result = new CompletableFuture<RowsResponse>();
        loop.execute(() -> reader.readShards(read, PeerRowReader.Mode.ANY, sawLaggingCopy -> {
            int missingShard = read.getPendingShards().nextSetBit(0);
            if (missingShard < 0) {
                result.complete(PublicRows.buildResponse(read, context.schema()).build());
            } else {
                result.completeExceptionally(new TuvaluException(
                        ErrorCode.UNAVAILABLE, "No reachable trainer has a complete copy of shard " + missingShard));
            }
        }));
        return result;
    }
}
