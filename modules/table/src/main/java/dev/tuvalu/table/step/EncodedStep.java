package dev.tuvalu.table.step;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.proto.DormantChanges;

/**
 * The columns of one step, all empty when it changes no row, and the number of rows by kind of change. A new row
 * that the step omits for lack of capacity counts as inserted and as evicted.
 */
public record EncodedStep(
        ByteString rows,
        ByteString optimizer,
        DormantChanges dormant,
        int insertedCount,
        int updatedCount,
        int expiredCount,
        int evictedCount) {}
