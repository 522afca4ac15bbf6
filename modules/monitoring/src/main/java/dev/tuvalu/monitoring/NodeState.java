package dev.tuvalu.monitoring;

import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.Member;
import org.jspecify.annotations.Nullable;

/** The state of one node. Each state that has a cause becomes a reason of the verdict, which names its nodes. */
public enum NodeState {
    READY(null, ""),
    DRAINING(null, ""),
    STOPPING(null, ""),
    MISSING(HealthCause.NODE_MISSING, "Missing, and neither drained nor removed"),
    UNREACHABLE(HealthCause.NODE_UNREACHABLE, "Not responding"),
    NOT_READY(HealthCause.NODE_NOT_READY, "Not ready"),
    /** Ready, but slow. */
    SLOW(HealthCause.NODE_SLOW, "Recently much slower than their peers, and therefore avoided"),
    READ_ONLY(HealthCause.STORAGE_READ_ONLY, "Read-only, because of a full disk or a drain"),
    /** Only the commands of a local cluster see this state and the next. */
    PAUSED(null, ""),
    STOPPED(null, "");

    final @Nullable HealthCause cause;
    final String description;

    NodeState(@Nullable HealthCause cause, String description) {
        this.cause = cause;
        this.description = description;
    }

    /** Returns the state of a live member, as the controller last saw it. */
    static NodeState fromMember(Member member) {
        if (member.getStopping()) {
            return STOPPING;
        }
        if (member.getDraining()) {
            return DRAINING;
        }
        if (!member.getReady()) {
            return NOT_READY;
        }
        return member.getSlow() ? SLOW : READY;
    }

    static NodeState fromStorageNode(StorageStatus.Node node) {
        if (node.getState().equals("writable")) {
            return node.getSlow() ? SLOW : READY;
        }
        return EnumNames.parseName(NodeState.class, node.getState());
    }

    public boolean isReady() {
        return this == READY || this == SLOW;
    }

    @Override
    public String toString() {
        return EnumNames.formatName(this);
    }
}
