# Fan-out to 60 replicas

All runs: 200M rows, 2M events/s and 300,000 requests/s unless stated, on shared cloud VMs whose traffic passes through
a tunnel that uses their own cores. Each is a single run, so small differences mean nothing.

## Problem

Every replica needs every changed row. At peak that is 4.3M rows/s, or 56 MB/s per replica with `int4` rows and 3.4 GB/s
in all. A trainer VM never sent more than 330 MB/s, so 8 trainers cannot serve 60 replicas directly even with compact
rows, and keyed absolute rows (43 B, 11 GB/s in all) are out of reach. Direct subscription stays available as
`serving.relay_fanout = 0`; it was not run with 60 replicas, because the preload below showed what happens when all of
them read from the owners: 44 MB/s each, which is below the live rate.

## The tree

Each replica derives each shard's tree from the placement: 8 children of the owner, and the other 52 dealt out among
them. The replica list is rotated by shard, so every replica is a first-level relay of about two shards. Replicas sent
30 to 76 MB/s each, and the trainers 1.0 GB/s in all, pulls and pushes included.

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
