package dev.tuvalu.microbenchmarks;

import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.SwipeKind;
import dev.tuvalu.core.proto.SkipChanges;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.skip.NewUsers;
import dev.tuvalu.table.skip.SkipEncoder;
import dev.tuvalu.table.skip.SkipRetention;
import dev.tuvalu.table.skip.SkipRule;
import dev.tuvalu.table.skip.SkipStore;
import dev.tuvalu.table.skip.SwipeList;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Measures the CPU time, bytes and memory of skip records per role. Arguments: the numbers of users, of shards and of rounds. A round
 * has 2M swipes of uniform users, of which half are skips, among 64 skewed categories.
 */
public final class SkipRecordBenchmark {
    private static final int SEGMENT_COUNT = 1024;
    private static final int STEP_SWIPES = 625;
    private static final int ROUND_STEPS = 3200;
    private static final int CATEGORY_COUNT = 64;

    /** The copies of every shard in one role. */
    private static final class Copies {
        final TableMemory memory = new TableMemory();
        final SkipStore[] stores;
        long nanos;

        Copies(int shardCount, boolean hasHistories) {
            stores = Stream.generate(() -> new SkipStore(SEGMENT_COUNT, hasHistories, memory))
                    .limit(shardCount)
                    .toArray(SkipStore[]::new);
        }

        void applyChanges(int shard, long version, SkipChanges changes) {
            nanos -= readCpuNanos();
            stores[shard].applyChanges(version, version, changes, _ -> true);
            stores[shard].getDemotions().publishChanges();
            nanos += readCpuNanos();
        }
    }

    private SkipRecordBenchmark() {}

    public static void main(String[] arguments) {
        int userCount = Integer.parseInt(arguments[0]);
        int shardCount = Integer.parseInt(arguments[1]);
        var owners = new Copies(shardCount, true);
        var standbys = new Copies(shardCount, true);
        var replicas = new Copies(shardCount, false);
        var encoder = new SkipEncoder(new SkipRule(12, 4));
        var random = new SplittableRandom(1);
        long version = 0;
        for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
            long encodingNanos = 0;
            long replicaBytes = 0;
            Stream.of(owners, standbys, replicas).forEach(copies -> copies.nanos = 0);
            for (int step = 0; step < ROUND_STEPS; step++) {
                int shard = step % shardCount;
                SwipeList swipes =
                        drawSwipes(random, userCount / shardCount, SwipeTime.encodeExactTime(++version << 20));
                encodingNanos -= readCpuNanos();
                SkipChanges changes = encoder.encodeSwipes(
                        owners.stores[shard], swipes, NewUsers.NONE, version, SkipRetention.UNLIMITED);
                encodingNanos += readCpuNanos();
                owners.applyChanges(shard, version, changes);
                standbys.applyChanges(shard, version, changes);
                replicas.applyChanges(shard, version, changes);
                replicaBytes += changes.getDemotions().size();
            }
            double swipeCount = ROUND_STEPS * STEP_SWIPES;
            System.out.printf(
                    "ns per swipe: encode %.0f, owner %.0f, standby %.0f, replica %.0f; bytes per swipe to a replica: %.1f;"
                            + " bytes per user: trainer %.1f, replica %.1f%n",
                    encodingNanos / swipeCount,
                    owners.nanos / swipeCount,
                    standbys.nanos / swipeCount,
                    replicas.nanos / swipeCount,
                    replicaBytes / swipeCount,
                    (double) owners.memory.getSkipRecordBytes() / userCount,
                    (double) replicas.memory.getSkipRecordBytes() / userCount);
        }
    }

    private static SwipeList drawSwipes(SplittableRandom random, int userCount, long time) {
        var swipes = new SwipeList();
        for (int swipe = 0; swipe < STEP_SWIPES; swipe++) {
            // The probability of the category k is about proportional to 1 / k.
            long[] tags = {(long) Math.pow(CATEGORY_COUNT + 1, random.nextDouble())};
            SwipeKind kind = random.nextBoolean() ? SwipeKind.SKIP : SwipeKind.APPROVAL;
            swipes.addSwipe(KeyBatch.hashKey(0, random.nextInt(userCount)), time, kind, tags, 1);
        }
        return swipes;
    }

    private static long readCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
