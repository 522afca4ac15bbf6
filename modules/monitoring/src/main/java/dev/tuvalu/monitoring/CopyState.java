package dev.tuvalu.monitoring;

import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.data.EnumNames;
import java.util.stream.Stream;

/** The values of {@link ShardStatus#getState}. */
public enum CopyState {
    LOADING,
    STANDBY,
    OWNER,
    SERVING,
    LAGGING;

    public boolean matches(ShardStatus copy) {
        return copy.getState().equals(EnumNames.formatName(this));
    }

    /** Streams a node's copies of the sparse shards, and then of the dense one. */
    public static Stream<ShardStatus> streamCopies(StatusResponse status) {
        return Stream.concat(
                status.getShardsList().stream(), status.hasDense() ? Stream.of(status.getDense()) : Stream.empty());
    }
}
