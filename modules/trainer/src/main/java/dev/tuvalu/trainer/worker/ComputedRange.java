package dev.tuvalu.trainer.worker;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Token;
import dev.tuvalu.shard.LogPosition;
import java.util.List;
import java.util.OptionalLong;

/**
 * The gradients of the entries in {@code [fromPosition, toPosition)}, or the row operation of a single entry.
 *
 * @param parts the gradients or the operation by shard; empty if the entries hold neither
 * @param predecessors see {@code Push.after_offsets}
 * @param tick see {@code Push.tick}
 */
record ComputedRange(
        LogPosition fromPosition,
        LogPosition toPosition,
        List<ByteString> parts,
        boolean isOperation,
        Token predecessors,
        OptionalLong tick) {}
