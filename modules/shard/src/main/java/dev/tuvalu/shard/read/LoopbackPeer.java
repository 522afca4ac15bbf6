package dev.tuvalu.shard.read;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.learning.LocalModel;
import dev.tuvalu.shard.proto.ReadRowsRequest;
import dev.tuvalu.shard.proto.ReadRowsResponse;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;

/** Serves a worker's pulls from a model in this process, through {@link ReadRowsCodec}, for the JIT warm-up. */
public final class LoopbackPeer {
    private final LocalModel model;
    private final int denseShard;
    private final RowRead peerRead;

    public LoopbackPeer(Schema schema, LocalModel model) {
        this.model = model;
        this.denseShard = schema.getDenseShard();
        this.peerRead = new RowRead(schema);
    }

    /** Completes {@code read} with one request per shard. Odd shards are remote, so their messages are serialized. */
    public void pullRows(RowRead read) {
        for (int shard : read.getPendingShards().stream().toArray()) {
            boolean isRemote = shard % 2 != 0;
            var shards = new BitSet();
            shards.set(shard);
            int[] keyIndexes = ReadRowsCodec.selectKeys(read, shards);
            ReadRowsRequest request = ReadRowsCodec.encodeRequest(read, shards, keyIndexes, Duration.ZERO, true);
            ReadRowsResponse response =
                    serveRequest(isRemote ? copyAsReceived(request, ReadRowsRequest.parser()) : request);
            ReadRowsCodec.decodeResponse(
                    isRemote ? copyAsReceived(response, ReadRowsResponse.parser()) : response,
                    read,
                    shards,
                    keyIndexes);
        }
    }

    /** Parses with aliasing as the transport does, which gives the fields another subclass of {@code ByteString}. */
    public static <M extends MessageLite> M copyAsReceived(M message, Parser<M> parser) {
        CodedInputStream input = message.toByteString().newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException error) {
            throw new UncheckedIOException(error);
        }
    }

    private ReadRowsResponse serveRequest(ReadRowsRequest request) {
        ReadRowsCodec.decodeRequest(request, peerRead, denseShard, 0);
        int shard = request.getShards(0);
        if (shard == denseShard) {
            peerRead.setNetwork(null, model.getNetwork().encode());
        } else {
            model.readShard(shard, peerRead.getKeys(), peerRead.getRows());
        }
        peerRead.resolveShard(shard, 1, 0, true);
        return ReadRowsCodec.encodeResponse(peerRead, denseShard).build();
    }
}
