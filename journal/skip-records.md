# Three skips as replicated records

## The problem

The owner changed a user's embedding so that the skipped category would rank last. It did that without the candidates, from
a history on its heap and bits of the optimizer state. Five known wrong answers followed, each the remainder of a fix. The
heap map also made garbage collection 40% of a saturated trainer: at 1M events/s, trainers took 11.7 cores instead of 5.2.

An earlier attempt with explicit state ([skips among trained clips](bugs/skips-among-trained-clips.md)) failed because one number was
both the rank and the probability. Responses now have both, so the rule needs no compromise with the AUC.

## Where the record lives

| | A row per user, or the whole history on every copy | History on trainers, result on every copy (chosen) |
|---|---|---|
| Replica CPU per swipe | 370-510 ns | 35-40 ns |
| Bytes to a replica per swipe | 16 as swipes, 43 or more as rows | 1.2 |
| Replica memory per active user | 190-230 bytes: about 40% of 200M rows at 20M users | 8 bytes: 1.5% |
| Dimensions below 16 | Several rows per user | No dependence |
| A scorer's request for a user without a record | A call to a holder | Local |
| Capacity, `row_count`, exports, files of dormant rows | Each needs an exception | Unaffected |

The first column was not built as a row. Its CPU and memory are those of a standby in `run.sh SkipRecordBenchmark 400000 4 9`, on a heavily
loaded machine. If all 20M users had demotions, a replica would need about 55 bytes each, or 10.5%; that figure is computed.

The choice costs a map, a read path and a snapshot field of its own. A snapshot attaches a history to its user's row, so another shard count,
other feature IDs and the filter of deleted rows needed no new code.

## Order across partitions

Successive batches of one user go to different partitions, and a backlog trains them in any order. Three views and three
skips then often ended as three skips and three views.

- Making a push wait for its `previous_token` can deadlock, because a push covers many entries. It also ties each partition's availability to the others'.
- Holding swipes until every partition has passed their time adds an idle partition's heartbeat interval to the freshness.
- Chosen: leaders log the controller's clock, and a history is sorted by it. The latest four swipes and eleven earlier skips are the same
  set in any order of arrival. Wall clocks were rejected, because an ingest node that is minutes behind would make its skips count as old.

## Decisions in the rule

- An approval only ends the demotion. It first also cancelled the category's earlier skips, for applications that log each impression as a negative. That made the
  result depend on the order of arrival: a history drops an approval after four swipes, and a skip from a slower partition then escaped it. A tester (a model) saw a wrong
  demotion for 33 of 100 users after a pause of the trainers, and for 2 of 100 without a fault. The property test had left approvals out of its shuffled cases. Keeping
  approvals until every partition has passed them needs unbounded histories, so the cancellation was deleted; those applications have the field `skip`.
- Labels cannot distinguish `view` from `like`, so the event log has the kind of each action. An unknown positive action does not end the
  reaction: that mistake lasts four swipes, whereas the opposite one would disable the rule.
- Subtracting a constant from the logit cannot guarantee the order, and a factor underflows at the second category. Each demoted category gets its own
  range of float bits below 2^-44, the lowest prediction.
- The minimum of 1 for the user-category scale is gone. `ThreeSkipsTest` finds a lower prediction for each of 1,000 users without it.
  Both deletions together raised KuaiRand's AUC from 0.6981 to 0.6992.
- The first limit on records was one per ten rows of memory, with 256 per segment as its minimum. A simulated cluster with rows on disk lost
  active demotions to 1,500 new users, so a shard now keeps at least 131,072.

## Cancelling skips

The cancellation above was restored for cluster version 2, whose [times are exact](swipe-order.md). Exact times do not make it independent of the order of arrival: a delayed skip can
belong to any category, so a history would need the latest approval of every category, and all slots of a segment have the width of its longest record. Only the last option was built.

| Option | Assessment |
|---|---|
| Only the latest four approvals cancel | Independent of the order, but a record grows from 24 to 30 words, and a cancelled skip counts again after four finished clips. |
| Keep approvals until every partition has passed them | Exact up to a cap. One fast user or one backlog widens a whole segment for good, which evicts other users' records. |
| **An approval marks the earlier skips when it arrives** | No memory, and exact unless a skip is overtaken. |

A marked skip keeps its tag and its position. An arriving skip is cancelled by any later approval or marked skip of its category that the history still has.
It escapes if an approval and four further swipes were trained before it. It then counts as every skip did before, so no order of arrival loses a demotion
or adds one that the previous rule lacked. `cancellationsEqualThoseOfANaiveReference` checks both bounds, and equality for swipes that are shuffled in groups of four.

At first a late like and every positive label cancelled too, which [lost demotions](bugs/late-labels-and-hates-cancelled-skips.md). A late event does not name its swipe,
and a history drops its older approvals, so even cancelling one skip per late like can cancel the wrong one. A late like therefore needs [a fingerprint of its swipe](bugs/late-like-cancelled-no-skip.md).

`SkipRecordBenchmark 400000 4 6` ran three times, with both versions side by side on an overloaded host. Half of its swipes are approvals, so fewer users have demotions now.

| | Before | With cancellations and the duration |
|---|---|---|
| Nanoseconds per swipe: encode + owner + standby | 606, 604, 846 | 495, 702, 892 |
| Nanoseconds per swipe on a replica | 53, 44, 53 | 27, 34, 31 |
| Bytes per swipe to a replica | 1.3 | 0.7 |

## Ties among demoted scores

A score is a 32-bit float that depends on no other candidate. Distinct predictions times up to 257 depths exceed its values, so some ties are unavoidable; `top_k` resolves them.
Weighted sums [tie less often in ranges of negative floats](bugs/demoted-sums-tied.md), as probabilities do in small ones.

## Speed

The target was 1.15 times the trainer cores of release 0.2.0, at its freshness. **It is missed.** A wrong guess: the estimate was 0.35 us per event. Each swipe
is looked up three times, by the owner before and after the commit and by the standby, and users are uniform, so those lookups are cold.

| Change | Nanoseconds per swipe on trainers, relative to the first version in the same run |
|---|---|
| First version | 1 (2,100 to 2,600 ns on a loaded machine) |
| Full slot width from the start, faster growth of small maps, fewer branches | 0.73 |
| Gaps instead of ages, a fast path, a flag for demotions, reuse of the prefetched slot | 0.60 |
| One header word, so that a history fills two cache lines | 0.50 |
| Prefetching in short loops over addresses | 0.85 times the previous row |

| 1M events/s on 32 cores, three alternating runs | Trainer cores | Freshness p99, ms |
|---|---|---|
| 0.2.0 | 5.7, 5.6, 5.4 | 130, 45, 42 |
| Before the last change above | 7.2, 7.5, 7.3 | 528, 1,393, 249 |

The first version took 7.0 cores against 5.2 in its only run without heavy steal time, so the cluster has not confirmed the microbenchmark's gains. In the second set, the records were 30% of
the trainers' Java samples, and prefetching alone was 16%. The rest of the profile matched 0.2.0.

### Second attempt

With async-profiler at 1M events/s, skips took 1.3 of the trainers' 6.6 cores: encoding 0.55, applying histories 0.53, demotions 0.17 and collecting swipes 0.05.
Demotions took 0.31 cores of the three replicas. No thread was busy more than half of the time, so the guess of saturated shard threads was wrong.
The records already use huge pages, and their growth was not among the profile's larger entries.

| Change | Nanoseconds per swipe: encode + owner + standby | Result |
|---|---|---|
| None | 438 + 283 + 369 | |
| One staged prefetcher for histories and demotions; scalar loops of a fixed length | 303 + 248 + 303 | 0.78 times the first row, but 0.77 to 0.96 on an idle machine. The prefetcher stayed |
| Vector operations on 16-word histories | 246 + 171 + 238 | 0.77 times the previous row |
| The owner writes its computed histories after the commit | 281 + 126 + 243, against 253 + 171 + 239 in that run | 2%, because copying costs nearly as much as computing. Discarded |

The variants ran side by side in `SkipRecordBenchmark`, with 1M users (600,000 in the last row) on a heavily loaded machine. Two further changes have only
the evidence of profiles on a contended host, as shares of the trainers' samples:

- A radix sort of a step's updates takes 0.5%, whereas the comparison sort and its caller took 1.8%.
- Skip changes now precede the rows of their step, which shortens the interval in which reads scan the undo log. Repeated lookups fell from 1.6% to 0.8%. The replicas showed no gain.

| Alternating runs | Trainer cores | Freshness p99, ms | CPU withheld by the host, s per run |
|---|---|---|---|
| 0.2.0 | 5.0, 5.1, 5.2 | 47, 41, 45 | 14, 13, 8 |
| Without the vector operations | 6.4, 6.6, 6.1 | 116, 60, 222 | 21, 4, 9 |
| 0.2.0 | 5.2, 5.9 | 14,549, 336 | 934, 115 |
| With them | 6.7, 7.0 | 4,620, 1,982 | 451, 73 |

The ratio of the trainers' cores fell from 1.30 to 1.25 in the first set. The second set is too disturbed to show a gain, and **both miss the target.**
The rest of the replicas' increase is unexplained. One run of this version in each set had slow event appends, with means of 34 and 116 ms against 5 to 11 in its other runs, so the shared disk is a suspect:
swipes add 16 bytes per event to the delta logs, and histories enlarge the checkpoints. Untried: measuring that, keys beside their records, and applying a standby's histories on another thread.

## Against the revised release 0.2.0

The same command ran three times on each side, alternately, with all of the changes above. Every audit passed.

| | Revised 0.2.0 | Skip records |
|---|---|---|
| Trainer cores | 10.1, 12.5, 12.4 | 6.4, 6.2, 6.6 |
| Replica cores | 7.1, 6.2, 5.6 | 7.2, 6.9, 7.8 |
| Freshness p50, ms | 5,964, 451, 226 | 156, 117, 118 |
| Freshness p99, ms | 8,159, 1,008, 844 | 856, 328, 1,483 |
| Acknowledgement p99, ms | 54, 32, 217 | 498, 330, 133 |
| Scoring p99, ms | 53, 23, 17 | 103, 21, 91 |
| Mean append to the event log, ms | 6.6, 5.1, 33 | 83, 69, 19 |

Trainers take half of the cores, but the tails of acknowledgements and scoring were longer, and replicas took more. The host was not quiet, and the causes are unknown. Slow appends appeared in
earlier runs too, so the next thing to measure is the bytes that swipes and histories add to the delta logs and checkpoints on the shared disk.
