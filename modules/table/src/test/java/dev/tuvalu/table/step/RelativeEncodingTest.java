package dev.tuvalu.table.step;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.SwipeKind;
import dev.tuvalu.core.proto.SkipChanges;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TestShard;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.skip.SkipEncoder;
import dev.tuvalu.table.skip.SkipRetention;
import dev.tuvalu.table.skip.SkipRule;
import dev.tuvalu.table.skip.SwipeList;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Tests the parts of a step that refer to the table's rows: changes of optimizer states, and the users of swipes. */
class RelativeEncodingTest {
    private static final int USER_COUNT = 2000;

    @AutoClose
    private final TestShard shard = new TestShard(UpdateEncoding.INT2);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Long, Integer> statesById = new HashMap<>();
    private final Map<Long, Long> eventCountsById = new HashMap<>();

    /** Verifies each row's committed state and event count, and gives it arbitrary new ones. */
    private final class RandomUpdates extends SyntheticUpdates {
        RandomUpdates() {
            super(0);
        }

        @Override
        public int getEventCount(int index) {
            return index % 3 == 0 ? index * 1000 : 1;
        }

        @Override
        public int computeUpdate(
                int index, short[] weights, int offset, long previousEventCount, int optimizerState, float[] update) {
            long id = getKeys().getId(index);
            assertThat(optimizerState).isEqualTo(statesById.getOrDefault(id, 0));
            assertThat(previousEventCount).isEqualTo(eventCountsById.getOrDefault(id, 0L));
            int state = optimizerState + (random.nextInt() >> random.nextInt(Integer.SIZE));
            statesById.put(id, state);
            eventCountsById.put(id, previousEventCount + getEventCount(index));
            return state;
        }
    }

    @Test
    void aCopyThatLoadsItsSegmentsBetweenStepsEqualsTheOwner() {
        int segmentCount = shard.settings.segmentCount();
        ShardTable standby = ShardTable.createUnloaded(shard.owner.getLayout(), shard.memory);
        for (int step = 0; step < 10 * segmentCount; step++) {
            if (step % 10 == 3) {
                standby.importSegment(shard.owner.exportSegment(step / 10, true));
            }
            commitStep(standby);
        }

        for (int segment = 0; segment < segmentCount; segment++) {
            assertThat(standby.digestSegment(segment)).isEqualTo(shard.owner.digestSegment(segment));
        }
    }

    @Test
    void aSwipeOfAnUpdatedRowTakesUnderHalfOfItsSizeInAPush() {
        for (int step = 0; step < 20; step++) {
            commitStep(shard.replica);
        }
        var swipes = new SwipeList();

        SkipChanges changes = commitStep(shard.replica, swipes);

        assertThat(changes.getSwipes().size()).isLessThan(swipes.getPairCount() * SwipeList.PAIR_BYTES / 2);
    }

    private void commitStep(ShardTable follower) {
        commitStep(follower, new SwipeList());
    }

    /** Trains a third of the users. Each swipes up to twice, and a few users without a trained row swipe too. */
    private SkipChanges commitStep(ShardTable follower, SwipeList swipes) {
        long version = shard.owner.getMinVersion() + 1;
        var updates = new RandomUpdates();
        for (long user = 0; user < USER_COUNT; user++) {
            boolean isTrained = random.nextInt(3) == 0;
            if (isTrained) {
                updates.getKeys().add(1, user);
            }
            for (int count = isTrained || user % 100 == 0 ? random.nextInt(3) : 0; count > 0; count--) {
                SwipeKind kind = random.nextInt(3) == 0 ? SwipeKind.OTHER_SWIPE : SwipeKind.SKIP;
                long[] tags = {random.nextLong(1, 3), (1L << 40) - 1};
                swipes.addSwipe(KeyBatch.hashKey(1, user), 10 * version + user / 500, kind, tags, random.nextInt(3));
            }
        }
        EncodedStep step = shard.getEncoder().encodeStep(shard.owner, updates, 0, random);
        SkipChanges changes = new SkipEncoder(new SkipRule(12, 4))
                .encodeSwipes(
                        shard.owner.getSkipStore(),
                        swipes,
                        shard.getEncoder().listUpdatedRows(updates),
                        10 * version,
                        SkipRetention.UNLIMITED);
        shard.owner.applyStep(version, 0, step.rows(), step.optimizer(), step.dormant(), changes);
        follower.applyStep(version, 0, step.rows(), step.optimizer(), step.dormant(), changes);
        return changes;
    }
}
