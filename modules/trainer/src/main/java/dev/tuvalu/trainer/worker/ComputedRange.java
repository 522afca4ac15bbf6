package dev.tuvalu.trainer.worker;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;

/**
 * The gradients of the entries in {@code [fromOffset, toOffset)}.
 *
 * @param gradients by shard; empty if the entries hold no events
 * @param tick see {@code Push.tick}
 */
record ComputedRange(long fromOffset, long toOffset, List<ByteString> gradients, OptionalLong tick) {}
