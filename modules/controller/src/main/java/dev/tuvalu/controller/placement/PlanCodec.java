package dev.tuvalu.controller.placement;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.controller.proto.StoredPlan;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.storage.StoredPlacement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;

/** Converts a plan to the bytes that are stored and sent. The format is specified in {@code controller.proto}. */
public final class PlanCodec {
    static final int FORMAT_VERSION = 5;

    /** Version 4 lacks the zones, 3 also the start time, 2 also the changes, and 1 the whole cluster record. */
    private static final int MIN_FORMAT_VERSION = 1;

    private PlanCodec() {}

    public static ByteString encodePlan(Plan plan) {
        Map<String, Integer> memberIndexes = new HashMap<>();
        for (Member member : plan.placement().getMembersList()) {
            memberIndexes.put(member.getName(), memberIndexes.size());
        }
        StoredPlan.Builder stored = StoredPlan.newBuilder()
                .setPlacement(plan.placement())
                .addAllAssignments(plan.assignments())
                .addAllNodeMemories(plan.nodeMemories());
        for (ShardAssignment.Builder shard : stored.getPlacementBuilder().getShardsBuilderList()) {
            stored.addReplicaBitmaps(encodeNames(shard.getReplicasList(), memberIndexes));
            stored.addLoadedBitmaps(encodeNames(shard.getLoadedList(), memberIndexes));
            shard.clearReplicas().clearLoaded();
        }
        ByteString.Output bytes = ByteString.newOutput();
        try (var output = new GZIPOutputStream(bytes)) {
            stored.build().writeTo(output);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return bytes.toByteString();
    }

    public static Plan decodePlan(ByteString bytes) {
        StoredPlan stored = StoredPlacement.parsePlan(StoredPlan.parser(), bytes);
        Placement.Builder placement = stored.getPlacement().toBuilder();
        if (placement.getFormatVersion() < MIN_FORMAT_VERSION || placement.getFormatVersion() > FORMAT_VERSION) {
            throw new TuvaluException(
                    ErrorCode.INTERNAL,
                    "Unsupported placement: formatVersion=%d, expected %d to %d"
                            .formatted(placement.getFormatVersion(), MIN_FORMAT_VERSION, FORMAT_VERSION));
        }
        List<String> names = Lists.transform(placement.getMembersList(), Member::getName);
        for (int shard = 0; shard < placement.getShardsCount(); shard++) {
            placement
                    .getShardsBuilder(shard)
                    .addAllReplicas(decodeNames(stored.getReplicaBitmaps(shard), names))
                    .addAllLoaded(decodeNames(stored.getLoadedBitmaps(shard), names));
        }
        return new Plan(placement.build(), stored.getAssignmentsList(), stored.getNodeMemoriesList());
    }

    private static ByteString encodeNames(List<String> names, Map<String, Integer> memberIndexes) {
        var bitmap = new BitSet();
        names.forEach(name -> bitmap.set(Objects.requireNonNull(memberIndexes.get(name), name)));
        return ByteString.copyFrom(bitmap.toByteArray());
    }

    private static List<String> decodeNames(ByteString bitmap, List<String> memberNames) {
        return BitSet.valueOf(bitmap.asReadOnlyByteBuffer()).stream()
                .mapToObj(memberNames::get)
                .toList();
    }
}
