# The bounds at the limits, at full size

## Questions

One machine has no network cost per packet, no second host that withholds CPU and no room for 60 replicas of 200M rows. So these questions need the
[peak's cluster](where-the-time-goes.md) of 360 server cores in three zones:

1. Do the fixes of lost data and wrong order still keep the peak's bounds, and which functions and packets use a replica's CPU there?
2. Which phases follow a zone's loss, and how long does each take?
3. After the changes: does scoring keep 50 ms with twice the events, with twice the requests, and through a zone's loss and return?

A fourth question needs only the 94 cores of the [run at the end of memory](memory-account.md), whose storage nodes have their own disks: do scoring and freshness hold when the first of 200M rows move to disk?

## Method

A model ran three commits, each on a new set of 135 shared VMs, with the layout and heaps of [the manual](../docs/performance.md#peak-load). So the builds did not alternate, and each had other hosts.

| Name | Commit | Has |
|---|---|---|
| Before | `3d71592c` | None of the changes below |
| First | `818d6fbe` | [Admission by wait](scoring-admission.md), steps and donors that yield, [the search in the undo log](replica-cpu.md), judging writers by their times, and [the shorter election](zone-loss.md) |
| Second | `80be86ca` | Also cheaper updates, [paced demotions](first-demotion.md), and likes that cancel skips |

The changes were not run singly at this size. A review later stopped steps from yielding while reads need them, which has no run here either.
*Steal* is CPU time that a host withholds, and a *quiet* generator had under 0.1 cores of it. A zone run's audit omits that zone's nodes. All audits passed, except that of the first zone run, [through a bug of the audit](bugs/verify-on-idle-shards.md).

## The peak and its limit

| p50 / p99, ms | Before | First | Second | Limit, and how it is counted |
|---|--:|--:|--:|---|
| Scoring, quiet generators | 8.0 / 20 | 7.7 / 19 | 7.8 / 19 | 2.9 / 10: a C program with the same traffic |
| Scoring, all generators | 8.4 / 28 | 8.2 / 37 | 8.0 / 21 | |
| Acknowledgement, quiet generators | 12 / 28 | 12 / 24 | 11 / 27 | 7: two round trips and an fsync |
| Freshness, first replica | 60 / 122 | 57 / 128 | 77 / 301 | |
| Half of the replicas | 69 / 134 | 65 / 140 | 86 / 322 | |
| Last replica | 109 / 336 | 100 / 301 | 133 / 557 | 22: half a tick, a pull, a push, a commit, three relays and the probe |
| Medians of the 30th, 54th and 60th replica | 70, 77, 85 | 66, 71, 80 | 87, 93, 108 | |

The C program ran three times on the first cluster, directly after its nodes were killed. Its first two runs had a scoring p99 of 434 and 359 ms, for a reason that I did not find. The third is in the table; its relay reached half, 90% and all of the replicas after 11, 25 and 36 ms at p50.

| Median machine of the second run, cores | Its process | Network and kernel | Disk wait | Idle | Steal, median and highest | MB/s sent or written |
|---|--:|--:|--:|--:|---|--:|
| Ingest node, of 4 | 0.60 | 0.76 | 0 | 2.5 | 0.01, 0.36 | 48 |
| Trainer, of 4 | 1.15 | 0.98 | 0 | 1.8 | 0.01, 0.28 | 64 |
| Replica, of 4 | 1.47: scoring 0.66, steps 0.65 | 0.82 | 0 | 1.6 | 0.01, 0.67 | 44 |
| Storage node, of 2 | 0.45 | 0.50 | 0.12 | 0.9 | 0.01, 0.18 | 86 |

A replica had 2.46 busy cores before, and 2.35 and 2.29 after; the aim was 2.0. **Freshness at the plain peak did not improve.** Over half of it still passes before the first replica has a batch, while trainers wait for the slowest owner.
In the second run, three trainers with 0.6 to 0.9 cores of steal had lost their work during the warm-up. The last one was then a trainer with twice the work: its steps took 29 ms, against 8 to 11 for most.
The tail among replicas is a different one in each sample, most often presumably one with steal.

## Beyond the peak

Each cell has the worst 10 s, for the quiet generators and, in parentheses, for all. No batch or request of the load failed. At 4M events/s, most probes of the next swipe got `STALE` before and in the second run.

| Scoring p99, ms | Before | First | Second | Required |
|---|--:|--:|--:|--:|
| The peak | 21 (64) | 20 (71) | 20 (23) | 50 |
| 4M events/s | 102 (109) | 25 (65) | 28 (36) | 50 |
| 600,000 requests/s, all served | Not run | 25 (42) | 28 (34) | 50 |
| A zone's loss and return | 212 (212) | 34 (45) | 35 (108) | 50 |

In the later runs, the figures above 50 come mostly from the generators. Without a single one of them, the first run's peak and 4M events/s stay below 30 in the windows that begin at multiples of 10 s.
The window of 108 begins 7 s before the zone's loss, when generators were already 20 to 40 ms late, and includes the cut. I first published only those aligned windows, with 74 as the worst; a model's review noticed it.

| Other figures | Before | First | Second | Required; target |
|---|--:|--:|--:|---|
| 4M events/s: freshness p99, s | Over 30 | 3.5 | 12.5 | None; 5 |
| The same: cores of a replica's scoring threads | 1.33 | 0.70 | 0.72 | |
| 600,000 requests/s: freshness p50 / p99, ms | | 387 / 791 | 362 / 643 | |
| Zone: longest acknowledgement, s | 2.7 | 2.8 | 2.1 | 3; 1.5 |
| Zone: freshness p99 from 10 s after the cut, s | At least 6.0 | 2.2 | 1.5 | 5; 2 |
| Five slow trainers: freshness p50 / p99, ms | Not run | 195 / 807 | 186 / 971 | 5,000; 100 / 400 |

- **Twice the events** had doubled the cost of a request, although their number was the same. That is gone, probably through the search in the undo log: replicas hardly yielded in the first run. In the second run the trainers fell behind, and the first replica waited 7 s.
- **Twice the requests** made the owners step less often. A replica's steps then took 0.59 cores instead of 0.73, and it sent 10% fewer packets.
- **The zone** was cut off, killed after 30 s and restarted after 50. It had ZooKeeper's leader and, except in the run before, the controller. The cut itself took about a second to reach all machines. In the second run, 18,609 attempts were refused and succeeded elsewhere, and the replicas had the model again 125 to 145 s after their start.
- **The slow trainers** each ran a real-time process that took 14%, 18%, 26%, 34% or 38% of every core, in slices of 2 to 20 ms. The last three lost their work after 5 to 60 s, and the first two never. Each cluster also had one trainer with about a core of real steal.

## The first demotion

`80be86ca` ran once on the 94 cores, with default settings, 1M events/s, 25,000 new IDs/s and 12,000 requests/s. The audit passed.

| From the first demotion | Scoring p99, worst 10 s | Freshness p99, worst 10 s | Refused |
|---|--:|--:|--:|
| The first minute | 22 ms | 2.3 s | 0 |
| The next 10 s, in which one replica had 1.6 cores of steal | 56 ms, of the admitted | 1.2 s | 1,692 requests in 2 s |
| The following 110 s | 22 ms | 0.5 s | 0 |

Rows moved at 38,000 per second. The run in [the memory's entry](memory-account.md) had a freshness above 5 s for 40 s.

## What stands in the way

| Missed target | Measurement |
|---|---|
| 2.0 cores per replica | The tunnel takes 0.82 cores for 5,800 packets/s, and [cache misses](replica-cpu.md) 0.6. Fewer steps save both, at the cost of freshness; a default tick of 20 ms was not tried. |
| Freshness of 50 / 150 ms | The stages of an unloaded trainer add up to about 35 ms, and a batch waits for the slowest of 15 owners in each. |
| 100 / 400 ms with slow trainers | A slow trainer also delays its peers' pulls, from 7 to 12 ms, so it stands out later. Its work then doubles another's, because there is one shard per trainer. |
| Acknowledgements within 1.5 s of a zone's loss | The new controller acted 1.5 to 1.7 s after the cut began. The election [waits for ZooKeeper's own timeout](zone-loss.md). |
