# Fan-out to 60 replicas

All runs: 200M rows, 2M events/s and 300,000 requests/s unless stated, on shared cloud VMs whose traffic passes through
a tunnel that uses their own cores. Each is a single run, so small differences mean nothing.

## Problem

Every replica needs every changed row. At peak that is 4.3M rows/s, or 56 MB/s per replica with `int4` rows and 3.4 GB/s
in all. A trainer VM never sent more than 330 MB/s, so 8 trainers cannot serve 60 replicas directly even with compact
rows, and keyed absolute rows (43 B, 11 GB/s in all) are out of reach. Direct subscription stays available as
`serving.relay_fanout = 0`.

## Direct subscription against relays

Both ran on the same machines, minutes apart: 15 four-core trainers with one shard each, 60 four-core replicas, 20 to 40 s timed.
Fifteen trainers can just send the bytes, which eight could not. The direct run had 20M rows, which favours it: its replicas
received 13% fewer bytes.

| Fan-out | Trainers send | Freshness p50, p99 | Until the first replica, p50 | Pull, push (mean) | Replica processes |
|---|--:|--:|--:|--:|--:|
| Relays, two runs | 1.0 GB/s | 344, 713 and 311, 590 ms | 90 and 95 ms | 10.9, 5.9 ms | 112 and 110 cores |
| Direct | 3.5 GB/s | 651, 1,761 ms | 258 ms | 34.7, 26.7 ms | 96 cores |

Direct subscription halves the relay stage, from 31 to 15 ms, and saves the replicas 14 cores. It loses more than that before
the commit, because pulls and pushes queue behind 250 MB/s of steps in each trainer's tunnel.

## The tree

Each replica derives each shard's tree from the placement: 8 children of the owner, and the other 52 dealt out among
them. The replica list is rotated by shard, so every replica is a first-level relay of about two shards. Replicas sent
30 to 76 MB/s each, and the trainers 1.0 GB/s in all, pulls and pushes included.

The spread had two causes: the dense shard took a position in the rotation although its steps are tiny, and 16 x 8 first-level
positions do not divide among 60 replicas. `RelayTree` now ends each first level where that of a later shard begins. With
15 shards, the sampled replicas sent 54 to 59 MB/s, except two slow ones that their children had left. Its effect on freshness is below the noise.

## What failed under overload

The preload inserts rows faster than a replica can apply them (0.8 us per row, mostly page faults and index growth).

| Attempt | Result |
|---|---|
| No backpressure | Training finished in 110 s. All 60 replicas passed the 30 s lag limit after 60 s, left the windows, fell back to the owners, and were still 165 s behind 4.5 minutes after the start. |
| Owners defer pushes while a majority is behind | No visible effect. My guess that the replicas were merely slow was wrong: each slow-source report and each 400 ms stall made a follower change its source and repeat a 3 MB request, until all were at the owner. A stalled replica also did not count as behind. |
| Two fallback followers per owner, backoff on source changes, stalled replicas count for 5 s | Median lag stayed near 5 s for 30 s. Then the slower half left the windows and queued for the owner's two slots, and the throttle ignored them as stalled. 44 replicas became unready, and 18 still were after 3 minutes. |
| Throttle at a quarter, and load a snapshot from peers after 5 s without a replay slot | Median lag 1.1 to 1.6 s throughout. At most 10 replicas were unready at a time, and all were ready 113 s after the start. |

The last row changed two things at once, and also had six-core replicas, so their separate gains are unknown.

## Replica size

| Replicas | Step, batch interval | Freshness p50, p99 | Scoring p50, p99 | Busy cores per replica |
|---|---|---|---|---|
| 4 cores | 10 ms, 5 ms | 30 s, over 30 s | 24 ms, 2.3 s | 3.3, and 0.3 stolen |
| 6 cores | 20 ms, 8 ms | 177 ms, 412 ms | 4.8 ms, 34 ms | 3.8 |

A rehearsal with 5 replicas and a quarter of the events had suggested that four cores would do (2.0 busy). At full size a
scoring request cost 250 us and not 160, applying took 0.7 cores, and the tunnel 1.1. A profile put 45% of the process in
table lookups: 10 GB of rows miss the caches and the TLB on hosts that many of our own VMs share. One VM lost 39% of its
time to the host, and freshness is that of the last replica.

## Tried without gain

- **CUBIC in place of BBR**, with no slow start after idle, in the rehearsal: freshness p99 rose from 65 to 223 ms.
- **`SCHED_IDLE` for the JVMs**, so that the tunnel's kernel threads preempt them: ping did not change (p99 11 ms), and
  freshness p50 rose from about 200 ms to over 2 s. **Keeping the JVMs off the tunnel's two cores** then saturated them.
- **Full rate from the first request.** Interpreted code built a backlog that the generator never worked off; the warm-up
  now ramps.

## Donors

In the first run with faults at peak, freshness reached 3.2 s after a paused trainer resumed. That run **failed its audit**,
because four trainers were still loading moved shards when the digests were compared, so the figure is a diagnosis and not a
result: it was read from the partial reports with those four failures removed.

My guess at the cause is new standbys loading at the default `catch_up.donor_rate` of 256 MiB/s from owners that already sent
200 MB/s. The second run used 64 MiB/s, faulted the trainers first so that the moves ended before the audit, and passed it
with 2.2 s for that fault. It also had newer code, so the rate's own gain is unknown.

## The floor under this network

A server that only echoes, with the packets of one replica at peak (`NetworkBenchmark` is a later form of it), on four otherwise
idle six-core VMs for 10 s at a time:

| Traffic per machine | Round trip p50 | p99 | Maximum |
|---|--:|--:|--:|
| 600 small requests/s, and nothing else | 2.0-3.7 ms | 4.5-8.6 ms | 8-26 ms |
| 5,000 small requests/s beside 800 steps/s of 70 kB: the requests | 2.6-6.9 ms | 7-27 ms | 17-93 ms |
| The same: the steps | 3.7-8.8 ms | 9-41 ms | 18-104 ms |

The ranges are the same test at different minutes. Halving the number of steps at the same bytes, or halving their size at
twice the number, changed less than that. I had suspected TCP's 200 ms retransmission timeout, because the median second's
freshness p99 was 221 ms. That was wrong: there were no timeouts, only a few spurious tail loss probes.

`NetworkBenchmark` itself ran once, on the 60 replicas' machines, and gave no usable floor. It started just as their 14 GB
processes had been killed, and on 11 machines it failed because a peer had already exited. The others had a p50 of 2 to 5 ms and a
p99 of 96 to 138 ms for the small requests, three times that of scoring under the real load.

## Starved machines

Rehearsals with the full event rate and 12 replicas showed what sets the p99. Much of the time, two to four of the 20
trainers and replicas had 1 to 3 cores withheld by their hosts, for 20 s to several minutes. Such a VM ran about 2 cores
whatever its size.

| Trainers | Condition | Freshness p50, p99 |
|---|---|--:|
| 8 x 6 cores, 8 shards, 10 ms steps | None lost more than 0.9 cores | 118, 270 ms |
| The same cluster | All 8 checkpoints at once, and one trainer lost 1.0-2.2 cores | 332, 803 ms |
| Another such cluster | One trainer lost 2.0 cores, and one replica 3.1 | 373, 1,221 ms |
| The same | One trainer lost 2.6 cores, and two replicas 2.9 | 549, 1,147 ms |

Every batch needs every shard, so one saturated shard thread delays all of them. Three changes followed. Their gains were not
measured separately, because two runs of the same code differ by more.

- **Fifteen small trainers with one shard each** need 1.9 cores each, which a contended host should still supply. The time
  until the first replica then had a p99 of 145 ms, against over 1 s in the last two rows, but no trainer was starved in that run.
- **A checkpoint is paced by the growth of its log.** At a fixed 16 MiB/s, each one added 48 MB/s to its trainer's traffic,
  and all began together, because all logs reach their size limit together.
- **A pull is repeated at the standby after 25 ms** instead of 100.

Not built:

- **Moving shards off a starved trainer.** In the rehearsals, starvation moved between machines within a minute, and each move
  loads a new standby for about as long. That judgement was wrong; see the last section.
- **Several polls or pushes in flight.** By estimate that saves one round trip per stage after a stall, or a tenth of the p99.
  A single request in flight batches by itself under congestion, which matters more on this network.

Raising the priority of the threads that apply and relay steps cut their time in the run queue from about 1 s per second to
0.02 with `SCHED_FIFO`, and by a third with `nice -10`. Freshness did not visibly improve, but a starved trainer dominated
that run, so the test was inconclusive. It would also invert the rule that scoring comes first.

The relay stage first compared wall clocks. Their offsets of up to 70 ms made me look for a 100 ms delay in the relays that
did not exist. The stage is now a sum of durations on single clocks, with half of the round trip for each hop.

## 350 cores

Four-core replicas fit the target: 60 x 4, 15 x 4 for trainers, 16 x 2 for storage, 4 x 3 for ingest and 3 x 2 for
coordinators. They no longer collapse, because the client steers requests away from slow replicas, and a request needs a third
fewer lookups. The two relay runs in the first table had that layout and held the full rate, but scoring p99 was 105 and 76 ms, so
they miss the 50 ms bound. Their three-core generators share the blame: acknowledgements took 110 and 74 ms at p99, although
the `log` stage averaged 5.6 ms, and the generators' threads waited two to three times as long as they ran.

## The two ten-minute runs

| Commit | Trainers, scoring client | Freshness p50, p99 | Acknowledgement p50, p99 | Scoring p50, p99, worst 10 s | Scoring p99 at twice the events |
|---|---|--:|--:|--:|--:|
| `5702ea2` | 8 x 6 cores, round robin | 144, 1,589 ms | 8.7, 29 ms | 3.2, 25, 120 ms | 202 ms |
| `8913874` | 15 x 4 cores, routed and hedged | 143, 506 ms | 11.4, 48 ms | 4.4, 33, 61 ms | 45 ms |

They ran on different VMs, hours apart, so neither the better tails nor the worse medians are established as effects of the
code. The runs at twice the rate also differ: the first had a viral row at 500,000 events/s and shifting popularity. The
replicas' processes took 122 and 124 cores, so the cheaper request paid for the hedges and no more. My suspect for the slower
acknowledgements is the client's two I/O threads per generator, where it had more. On three-core generators, three threads in
place of two lowered their p99 from 110 to 74 ms, but the servers were also warmer in that run.

A minute after the second run, one trainer's host cut it to 0.6 to 0.9 cores, and kept it there for over five minutes. So a
contended host does not always supply 2 cores, and starvation does not always move on. The run with faults and the run at twice
the rate both failed while it did, and were repeated without that trainer: the first shorter, and the second without the
viral row and the shifting popularity. `journal/performance-cluster.md` has the three that were audited. The controller should compare the owners'
step times, as it compares their append latencies, and move the work of a persistent outlier.

The collapse of the ingest nodes in the failed run at twice the rate is not understood. That run had no audit, so these
figures are a diagnosis. The backlog passed 2 GB, and partitions changed leaders for about 90 s. The nodes' CPU rose to 3.2 of 4 cores while
their output fell from 160 to under 30 MB/s, and a minute later the controller began to drop them as silent. Their metrics show a
storm of retries: 16M `OVERLOADED` answers for about 680,000 offered batches. Fewer than 4,000 came from ingest's own limits, so the
public server refused nearly all of them. Two of the four nodes had 2.7 GB of live data in a 3 GB heap, and allocation stalls.
Neither the first cause nor what filled those heaps is known, because no profile or heap dump was taken. The same processes
served the two later runs normally. The client retries a refused batch at least every 200 ms and, unlike its reads, without a budget,
which is the first thing to change.
