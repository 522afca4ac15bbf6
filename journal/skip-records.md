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
| Before the last change | 7.2, 7.5, 7.3 | 528, 1,393, 249 |

The first version took 7.0 cores against 5.2 in its only run without heavy steal time, so the cluster has not confirmed the microbenchmark's gains. In the second set, the records were 30% of
the trainers' Java samples, and prefetching alone was 16%. The rest of the profile matched 0.2.0. Untried: writing the owner's computed histories after the commit
instead of computing them again, keys beside their records, and applying histories on another thread.
