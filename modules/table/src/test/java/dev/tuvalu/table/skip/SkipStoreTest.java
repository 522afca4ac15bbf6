package dev.tuvalu.table.skip;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.SwipeKind;
import dev.tuvalu.core.proto.SkipChanges;
import dev.tuvalu.table.memory.TableMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SkipStoreTest {
    private static final int SEGMENT_COUNT = 4;
    private static final long OWNER_TIME = 1L << 40;
    private static final long EXACT_TIME = SwipeTime.encodeExactTime(0);

    private record Swipe(long user, long time, SwipeKind kind, List<Long> tags, int fingerprint) {
        Swipe(long user, long time, SwipeKind kind, List<Long> tags) {
            this(user, time, kind, tags, SwipeList.NO_FINGERPRINT);
        }
    }

    private final TableMemory memory = new TableMemory();
    private final TableMemory standbyMemory = new TableMemory();
    private final SkipStore owner = new SkipStore(SEGMENT_COUNT, true, memory);
    private final SkipStore standby = new SkipStore(SEGMENT_COUNT, true, standbyMemory);
    private final SkipStore replica = new SkipStore(SEGMENT_COUNT, false, memory);
    private SkipRule rule = new SkipRule(12, 4);
    private NewUsers newUsers = NewUsers.NONE;
    private long version;
    private long clockMillis;

    @AfterEach
    void closeMemory() {
        memory.close();
        standbyMemory.close();
    }

    /** The times are those of cluster version 1, in which an approval only ends a demotion. */
    @ParameterizedTest
    @CsvSource({
        "12, 4, 1, false",
        "12, 4, 3, false",
        "3, 1, 1, false",
        "4, 9, 2, false",
        "64, 32, 8, false",
        "12, 4, 1, true",
        "5, 7, 3, true"
    })
    void demotionsEqualThoseOfANaiveReference(int window, int duration, int maxTagCount, boolean isShuffled) {
        rule = new SkipRule(window, duration);
        var random = new Random(window + duration + maxTagCount);
        var swipes = new ArrayList<Swipe>();
        for (int time = 0; time < 3000; time++) {
            int user = random.nextInt(12);
            SwipeKind kind = random.nextInt(3) > 0
                    ? SwipeKind.SKIP
                    : random.nextBoolean() ? SwipeKind.OTHER_SWIPE : SwipeKind.APPROVAL;
            int tagCount = random.nextInt(10) == 0 ? 0 : random.nextInt(1, maxTagCount + 1);
            swipes.add(new Swipe(
                    user,
                    isShuffled ? time : time / 50,
                    kind,
                    random.longs(tagCount, 1, 2 + (long) user * maxTagCount)
                            .distinct()
                            .boxed()
                            .toList()));
        }
        for (int start = 0; isShuffled && start < swipes.size(); start += 500) {
            Collections.shuffle(swipes.subList(start, start + 500), random);
        }
        int demotionCount = 0;

        for (int start = 0, end; start < swipes.size(); start = end) {
            end = Math.min(swipes.size(), start + 1 + random.nextInt(40));
            commitSwipes(swipes.subList(start, end));
            int segment = random.nextInt(SEGMENT_COUNT);
            owner.importSegment(segment, owner.exportSegment(segment, true));
            owner.getDemotions().publishChanges();
            assertThat(replica.digestDemotions(segment)).isEqualTo(owner.digestDemotions(segment));
            assertThat(standby.digestHistories(segment)).isEqualTo(owner.digestHistories(segment));
            for (int user = 0; user < 12; user++) {
                List<Long> expected = computeExpectedDemotions(swipes.subList(0, end), user);
                assertThat(readDemotions(user)).isEqualTo(expected);
                demotionCount += expected.size();
            }
        }
        assertThat(demotionCount).isGreaterThan(50);
    }

    @Test
    void anApprovalEndsExactlyTheDemotionsWithEarlierTimesInAnyOrderOfArrival() {
        commitSwipes(List.of(createSkip(1, 10), createSkip(1, 11), createSkip(1, 12)));
        commitSwipes(List.of(new Swipe(1, 9, SwipeKind.APPROVAL, List.of(7L))));
        commitSwipes(List.of(new Swipe(2, 13, SwipeKind.APPROVAL, List.of(7L))));
        commitSwipes(List.of(createSkip(2, 10), createSkip(2, 11), createSkip(2, 12)));

        assertThat(readDemotions(1)).containsExactly(7L);
        assertThat(readDemotions(2)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"APPROVAL, 2, 0", "WEAK_APPROVAL, 2, 1", "APPROVAL, 1, 1", "WEAK_APPROVAL, 1, 1"})
    void anApprovalCancelsTheEarlierSkipsOfItsCategory(SwipeKind kind, int clusterVersion, int demotionCount) {
        long time = clusterVersion == 1 ? 0 : EXACT_TIME;
        commitSwipes(List.of(createSkip(1, time), createSkip(1, time + 1), new Swipe(1, time + 2, kind, List.of(7L))));
        commitSwipes(Collections.nCopies(9, new Swipe(1, time + 3, SwipeKind.OTHER_SWIPE, List.of())));

        commitSwipes(List.of(createSkip(1, time + 4)));

        assertThat(readDemotions(1)).hasSize(demotionCount);
    }

    @Test
    @ExpectedToFail(
            value = "A history keeps only the approvals among its recent swipes",
            withExceptions = AssertionError.class)
    void anApprovalCancelsSkipsThatArriveAfterFourLaterSwipes() {
        commitSwipes(List.of(new Swipe(1, EXACT_TIME + 1, SwipeKind.APPROVAL, List.of(7L))));
        commitSwipes(Collections.nCopies(4, new Swipe(1, EXACT_TIME + 2, SwipeKind.OTHER_SWIPE, List.of())));

        commitSwipes(List.of(createSkip(1, EXACT_TIME), createSkip(1, EXACT_TIME), createSkip(1, EXACT_TIME + 3)));

        assertThat(readDemotions(1)).isEmpty();
    }

    /** Swipes are shuffled within groups of {@code groupSize}. Only a larger group than the duration can deliver a skip after its approval has left. */
    @ParameterizedTest
    @CsvSource({
        "12, 4, 1, 1",
        "12, 4, 3, 1",
        "3, 1, 1, 1",
        "64, 32, 8, 1",
        "12, 4, 1, 4",
        "5, 7, 3, 7",
        "12, 4, 1, 40",
        "5, 7, 3, 40"
    })
    void cancellationsEqualThoseOfANaiveReference(int window, int duration, int maxTagCount, int groupSize) {
        rule = new SkipRule(window, duration);
        var random = new Random(window + groupSize);
        List<SwipeKind> kinds =
                List.of(SwipeKind.OTHER_SWIPE, SwipeKind.APPROVAL, SwipeKind.APPROVAL, SwipeKind.WEAK_APPROVAL);
        var swipes = new ArrayList<Swipe>();
        for (int index = 0; index < 600; index++) {
            SwipeKind kind = random.nextInt(4) > 0 ? SwipeKind.SKIP : kinds.get(random.nextInt(kinds.size()));
            List<Long> tags = random.longs(
                            random.nextInt(12) == 0 ? 0 : random.nextInt(1, maxTagCount + 1), 1, 2 + 2L * maxTagCount)
                    .distinct()
                    .boxed()
                    .toList();
            swipes.add(new Swipe(1, EXACT_TIME + index, kind, tags));
        }
        Lists.partition(swipes, groupSize).forEach(group -> Collections.shuffle(group, random));
        int changedCount = 0;

        for (int end = 1; end <= swipes.size(); end++) {
            commitSwipes(swipes.subList(end - 1, end));

            List<Swipe> arrived = swipes.subList(0, end);
            List<Long> expected = computeExpectedDemotions(applyCancellations(arrived), 1);
            List<Long> uncancelled = computeExpectedDemotions(arrived, 1);
            if (groupSize <= duration) {
                assertThat(readDemotions(1)).isEqualTo(expected);
            } else {
                assertThat(readDemotions(1)).filteredOn(expected::contains).hasSameSizeAs(expected);
                assertThat(readDemotions(1)).isSubsetOf(uncancelled);
            }
            assertThat(standby.digestHistories(1)).isEqualTo(owner.digestHistories(1));
            changedCount += readDemotions(1).equals(uncancelled) ? 0 : 1;
        }
        assertThat(changedCount).isPositive();
    }

    /** The reference has an approval directly after each liked skip, which takes no part in the duration. */
    @ParameterizedTest
    @CsvSource({"12, 4, 1", "12, 4, 3", "3, 1, 1", "64, 32, 8"})
    void lateApprovalsEqualThoseOfANaiveReference(int window, int duration, int maxTagCount) {
        rule = new SkipRule(window, duration);
        var random = new Random(window + maxTagCount);
        var swipes = new ArrayList<Swipe>();
        var approvals = new ArrayList<Swipe>();
        int changedCount = 0;

        for (long time = EXACT_TIME; swipes.size() < 400; time += 2) {
            List<Long> tags = random.longs(random.nextInt(1, maxTagCount + 1), 1, 2 + maxTagCount)
                    .distinct()
                    .boxed()
                    .toList();
            var step = new ArrayList<Swipe>();
            step.add(new Swipe(1, time, SwipeKind.SKIP, tags, SwipeList.computeFingerprint(-time)));
            swipes.addAll(step);
            if (random.nextInt(6) == 0) {
                Swipe liked = swipes.get(Math.max(0, swipes.size() - 1 - random.nextInt(2 * window)));
                step.add(new Swipe(1, time + 1, SwipeKind.LATE_APPROVAL, liked.tags(), liked.fingerprint()));
                approvals.add(new Swipe(1, liked.time() + 1, SwipeKind.APPROVAL, liked.tags()));
            }
            commitSwipes(step);

            List<Swipe> skips = applyCancellations(
                            Stream.concat(swipes.stream(), approvals.stream()).toList())
                    .stream()
                    .filter(swipe -> swipe.kind() == SwipeKind.SKIP)
                    .toList();
            assertThat(readDemotions(1)).containsExactlyInAnyOrderElementsOf(computeExpectedDemotions(skips, 1));
            assertThat(standby.digestHistories(1)).isEqualTo(owner.digestHistories(1));
            changedCount += readDemotions(1).equals(computeExpectedDemotions(swipes, 1)) ? 0 : 1;
        }
        assertThat(changedCount).isPositive();
    }

    /** The fingerprints 1 to 4 are those of four clips of one category. */
    @Test
    @ExpectedToFail(
            value = "The first view has left the history, so the approval matches only the clip's skip",
            withExceptions = AssertionError.class)
    void aLateApprovalOfAFirstViewCancelsNoLaterSkipIfItsClipIsSkippedAgain() {
        commitSwipes(List.of(
                new Swipe(1, EXACT_TIME, SwipeKind.OTHER_SWIPE, List.of(7L), 1),
                new Swipe(1, EXACT_TIME + 1, SwipeKind.OTHER_SWIPE, List.of(7L), 2),
                new Swipe(1, EXACT_TIME + 2, SwipeKind.SKIP, List.of(7L), 3),
                new Swipe(1, EXACT_TIME + 3, SwipeKind.SKIP, List.of(7L), 4),
                new Swipe(1, EXACT_TIME + 4, SwipeKind.SKIP, List.of(7L), 1)));
        assertThat(readDemotions(1)).containsExactly(7L);

        commitSwipes(List.of(new Swipe(1, EXACT_TIME + 5, SwipeKind.LATE_APPROVAL, List.of(7L), 1)));

        assertThat(readDemotions(1)).containsExactly(7L);
    }

    @Test
    void aLateApprovalAloneLeavesNoRecordAndHasNoEffectInClusterVersion1() {
        commitSwipes(List.of(
                new Swipe(1, EXACT_TIME, SwipeKind.SKIP, List.of(7L), 5),
                createSkip(2, 0),
                createSkip(2, 0),
                new Swipe(2, 0, SwipeKind.SKIP, List.of(7L), 5)));
        newUsers = new NewUsers(new long[] {0, 1}, 0);

        commitSwipes(LongStream.range(0, 3)
                .mapToObj(user -> new Swipe(user, user == 2 ? 1 : EXACT_TIME, SwipeKind.LATE_APPROVAL, List.of(7L), 5))
                .toList());

        assertThat(readDemotions(2)).containsExactly(7L);
        for (SkipStore store : List.of(owner, standby)) {
            assertThat(store.selectHistories(0).getSize()
                            + store.selectHistories(1).getSize())
                    .isZero();
        }
    }

    @Test
    void aHigherDurationKeepsAnEndedDemotionEnded() {
        commitSwipes(Collections.nCopies(3, createSkip(1, EXACT_TIME)));
        commitSwipes(Collections.nCopies(10, new Swipe(1, EXACT_TIME + 1, SwipeKind.OTHER_SWIPE, List.of())));
        rule = new SkipRule(12, 8);

        commitSwipes(Collections.nCopies(3, new Swipe(1, EXACT_TIME + 2, SwipeKind.SKIP, List.of(8L))));

        assertThat(readDemotions(1)).containsExactly(8L);
        assertThat(standby.digestHistories(1)).isEqualTo(owner.digestHistories(1));
    }

    @ParameterizedTest
    @CsvSource({"PT0S, -PT2H", "PT5S, PT0S"})
    void swipesAfterAJumpOfTheClockAreTheLatest(Duration earlierLead, Duration laterLead) {
        commitSwipes(Collections.nCopies(
                4,
                new Swipe(1, OWNER_TIME + SwipeTime.convertDuration(earlierLead), SwipeKind.OTHER_SWIPE, List.of())));

        commitSwipes(Collections.nCopies(3, createSkip(1, OWNER_TIME + SwipeTime.convertDuration(laterLead))));

        assertThat(readDemotions(1)).containsExactly(7L);
    }

    @Test
    void aReadReturnsTheDemotionsOfItsVersionUnlessASegmentWasReplaced() {
        DemotionStore.Read read = replica.getDemotions().startRead();
        demoteUsers(1, 2);
        commitSwipes(List.of(new Swipe(1, 0, SwipeKind.APPROVAL, List.of(7L))));

        assertThat(read.findDemotions(1, 0)).isEmpty();
        assertThat(read.findDemotions(1, 1)).containsExactly(7);
        assertThat(read.findDemotions(1, 2)).isEmpty();
        replica.importSegment(0, SkipChanges.getDefaultInstance());
        assertThat(read.findDemotions(1, 2)).isNull();
    }

    @Test
    void concurrentReadsSeeOneVersionWhileTheMapsGrowAndShrink() {
        int lastVersion = 600;
        var publishedVersion = new AtomicLong();
        var writer = CompletableFuture.runAsync(() -> {
            for (long next = 1; next <= lastVersion; next++) {
                var records = new WordList();
                for (long user = 0; user < 500; user++) {
                    records.addRecord(user, new long[] {next, next}, (int) (next % 3));
                }
                replica.applyChanges(
                        next,
                        0,
                        SkipChanges.newBuilder()
                                .setDemotions(SkipCodec.encodeDemotions(records))
                                .build(),
                        _ -> true);
                publishedVersion.set(next);
                replica.getDemotions().publishChanges();
            }
        });

        for (long count = 0; !writer.isDone(); count++) {
            DemotionStore.Read read = replica.getDemotions().startRead();
            long readVersion = publishedVersion.get();
            assertThat(read.findDemotions(count % 500, readVersion))
                    .isEqualTo(LongStream.range(0, readVersion % 3)
                            .map(_ -> readVersion)
                            .toArray());
        }
        writer.join();
    }

    @Test
    void recordsExpireWithinASecondAndAFiftiethOfTheTtlAfterTheLatestSwipe() {
        demoteUsers(0, 8);
        for (clockMillis = 10; clockMillis <= 6130; clockMillis += 10) {
            var retention = new SkipRetention(5000, clockMillis - 10, clockMillis, Long.MAX_VALUE, 0, 0);
            commitSwipes(clockMillis == 2000 ? List.of(createSkip(3, 0)) : List.of(), retention);
            if (clockMillis == 5000) {
                assertThat(countDemotedUsers(0, 8)).isEqualTo(8);
            }
        }

        assertThat(countDemotedUsers(0, 8)).isEqualTo(1);
        assertThat(owner.encodeHistory(3)).isNotEmpty();
        assertThat(owner.encodeHistory(4)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"10000, 0", "1000000000, 200000"})
    void aFullShardKeepsTheLatestUsersInBoundedMemory(long rowCapacity, long maxMemoryBytes) {
        for (int first = 0; first < 300_000; first += 1000) {
            clockMillis += 1024;
            commitSwipes(
                    listRuns(first, first + 1000),
                    new SkipRetention(Long.MAX_VALUE, 0, 0, rowCapacity, 0, maxMemoryBytes));
        }

        assertThat(countDemotedUsers(300_000 - 131_072, 300_000)).isEqualTo(131_072);
        assertThat(countDemotedUsers(0, 150_000)).isZero();
        // The owner's history, and its demotions and those of the replica, in maps that have just grown.
        assertThat(memory.getSkipRecordBytes()).isLessThan(52_100_000);
    }

    @Test
    void demotionsStayWhileTheShardHasCapacityForTheRowsOfAllUsers() {
        var retention =
                new SkipRetention(Long.MAX_VALUE, 0, 0, /* rowCapacity= */ 1_000_000, /* rowCount= */ 1_000_000, 0);
        demoteUsers(0, 100);

        for (int first = 1000; first < 200_000; first += 1000) {
            clockMillis += 1024;
            commitSwipes(
                    LongStream.range(first, first + 1000)
                            .mapToObj(user -> createSkip(user, 0))
                            .toList(),
                    retention);
        }

        assertThat(countDemotedUsers(0, 100)).isEqualTo(100);
    }

    @Test
    void demotionsUseTheCapacityThatTheRowsLeaveUnused() {
        for (int first = 0; first < 250_000; first += 5000) {
            clockMillis += 1024;
            commitSwipes(listRuns(first, first + 5000), new SkipRetention(Long.MAX_VALUE, 0, 0, 1_000_000, first, 0));
        }
        assertThat(countDemotedUsers(0, 250_000)).isEqualTo(250_000);

        for (int step = 0; step < 8; step++) {
            commitSwipes(List.of(), new SkipRetention(Long.MAX_VALUE, 0, 0, 1_000_000, 1_000_000, 0));
        }

        assertThat(countDemotedUsers(0, 250_000)).isBetween(131_072L, 150_000L);
    }

    @Test
    void aNewRowEndsTheRecordsOfItsPredecessorOnEveryCopy() {
        demoteUsers(0, 4);
        clockMillis = 5000;
        newUsers = new NewUsers(new long[] {0, 1, 2, 9}, clockMillis);

        commitSwipes(List.of(createSkip(1, 1), createSkip(2, 1), createSkip(2, 1), createSkip(2, 1), createSkip(3, 1)));

        assertThat(LongStream.range(0, 4).filter(user -> !readDemotions(user).isEmpty()))
                .containsExactly(2L, 3L);
        assertThat(LongStream.range(0, 4).map(user -> owner.encodeHistory(user).size() / Long.BYTES))
                .containsExactly(0L, 1L, 3L, 4L);
        for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
            assertThat(standby.digestHistories(segment)).isEqualTo(owner.digestHistories(segment));
        }
    }

    @Test
    void aLargeReplacedRangeTakesSeveralSteps() {
        demoteUsers(0, 80_000);
        var range = KeyRange.newBuilder()
                .setMinHash(100)
                .setMaxHash(-1)
                .setSegmentCount(1)
                .setEndSegment(1);
        RowOperation operation =
                RowOperation.newBuilder().setReplacedRange(range).build();
        var encoder = new SkipEncoder(rule);

        commitChanges(encoder.encodePartialRemoval(owner, operation).orElseThrow());
        commitChanges(encoder.encodePartialRemoval(owner, operation).orElseThrow());
        assertThat(encoder.encodePartialRemoval(owner, operation)).isEmpty();
        commitChanges(encoder.encodeOperation(owner, operation, 0));

        assertThat(countDemotedUsers(0, 100)).isEqualTo(100);
        assertThat(countDemotedUsers(100, 80_000)).isZero();
    }

    @Test
    void aWrittenRowLosesItsRecordsAndAcceptsAnyBytesAsItsHistory() {
        long user = KeyBatch.hashKey(0, 1);
        var random = new Random(1);
        for (int size : new int[] {5, 8, 64, 999, 100_000, 0}) {
            commitSwipes(listRuns(user, user + 1));
            var bytes = new byte[size];
            random.nextBytes(bytes);
            var rows = new RowValuesBuilder(1);
            rows.addRow(0, 1, new short[1], 0, 0, 0);
            rows.setSkipHistory(ByteString.copyFrom(bytes));

            commitChanges(new SkipEncoder(rule)
                    .encodeOperation(
                            owner,
                            RowOperation.newBuilder()
                                    .setWrittenRows(rows.takeRows())
                                    .build(),
                            0));

            assertThat(readDemotions(user)).isEmpty();
        }
        assertThat(owner.encodeHistory(user)).isEmpty();
    }

    /** Removes from each skip the categories of all later approvals. */
    private static List<Swipe> applyCancellations(List<Swipe> swipes) {
        var approvedTags = new HashSet<Long>();
        var results = new ArrayList<Swipe>();
        for (Swipe swipe :
                Ordering.from(Comparator.comparingLong(Swipe::time)).reverse().sortedCopy(swipes)) {
            if (swipe.kind() == SwipeKind.APPROVAL) {
                approvedTags.addAll(swipe.tags());
            }
            List<Long> tags = swipe.tags().stream()
                    .filter(tag -> swipe.kind() != SwipeKind.SKIP || !approvedTags.contains(tag))
                    .toList();
            results.add(new Swipe(swipe.user(), swipe.time(), swipe.kind(), tags));
        }
        return results;
    }

    /** Applies the rule's words to all of a user's swipes. */
    private List<Long> computeExpectedDemotions(List<Swipe> allSwipes, long user) {
        List<Swipe> swipes = allSwipes.stream()
                .filter(swipe -> swipe.user() == user)
                .sorted(Comparator.comparingLong(Swipe::time))
                .toList()
                .reversed();
        List<Swipe> recentSwipes = swipes.subList(0, Math.min(swipes.size(), rule.duration()));
        return recentSwipes.stream()
                .filter(swipe -> swipe.kind() == SwipeKind.SKIP)
                .flatMap(swipe -> swipe.tags().stream())
                .distinct()
                .filter(tag ->
                        IntStream.range(0, recentSwipes.size()).anyMatch(index -> completesRun(swipes, index, tag)))
                .toList();
    }

    private boolean completesRun(List<Swipe> latestFirst, int index, long tag) {
        boolean isEnded = latestFirst.stream()
                .limit(index)
                .anyMatch(swipe -> (swipe.kind() == SwipeKind.APPROVAL || swipe.kind() == SwipeKind.WEAK_APPROVAL)
                        && swipe.tags().contains(tag));
        return !isEnded
                && latestFirst.get(index).kind() == SwipeKind.SKIP
                && latestFirst.get(index).tags().contains(tag)
                && latestFirst.stream()
                                .skip(index)
                                .filter(swipe -> swipe.kind() == SwipeKind.SKIP)
                                .limit(rule.window())
                                .filter(swipe -> swipe.tags().contains(tag))
                                .count()
                        >= 3;
    }

    private static Swipe createSkip(long user, long time) {
        return new Swipe(user, time, SwipeKind.SKIP, List.of(7L));
    }

    private static List<Swipe> listRuns(long firstUser, long endUser) {
        return LongStream.range(firstUser, endUser)
                .boxed()
                .flatMap(user -> Collections.nCopies(3, createSkip(user, 0)).stream())
                .toList();
    }

    private void demoteUsers(long firstUser, long endUser) {
        commitSwipes(listRuns(firstUser, endUser));
    }

    private long countDemotedUsers(long firstUser, long endUser) {
        return LongStream.range(firstUser, endUser)
                .filter(user -> !readDemotions(user).isEmpty())
                .count();
    }

    private List<Long> readDemotions(long user) {
        return Longs.asList(requireNonNull(replica.getDemotions().startRead().findDemotions(user, version)));
    }

    private void commitSwipes(List<Swipe> swipes) {
        commitSwipes(swipes, SkipRetention.UNLIMITED);
    }

    private void commitSwipes(List<Swipe> swipes, SkipRetention retention) {
        var list = new SwipeList();
        for (Swipe swipe : swipes) {
            list.addSwipe(
                    swipe.user(),
                    swipe.time(),
                    swipe.kind(),
                    Longs.toArray(swipe.tags()),
                    swipe.kind() == SwipeKind.OTHER_SWIPE ? 0 : swipe.tags().size(),
                    swipe.fingerprint());
        }
        commitChanges(new SkipEncoder(rule).encodeSwipes(owner, list, newUsers, OWNER_TIME, retention));
    }

    private void commitChanges(SkipChanges changes) {
        version++;
        for (SkipStore store : List.of(owner, standby, replica)) {
            store.applyChanges(version, clockMillis, changes, _ -> true);
            store.getDemotions().publishChanges();
        }
    }
}
