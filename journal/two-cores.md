# A local cluster on two cores

## Needless failovers

On two cores, the checker's partitioned cluster with the general defaults replaced 47 sessions in its first 100 s, elected
a ZooKeeper leader three times, and quarantined healthy ingest nodes three times. Each reaction cost more CPU, and the
cluster had not recovered from the first fault after a minute. Three changes followed:

- The stall probe's timeout follows the latest slow probe, from 200 ms up to 2 s.
- The confirmation of a quarantine scales with `controller.failure_timeout`.
- A local cluster that is created on at most two cores stores longer failure timeouts and step intervals.

The full topology then started with one election and no quarantine, but never worked off the checker's backlog: a restarted
trainer's shard loop received 2.6 s of CPU in 64 s, and the JIT compilers took a quarter of both cores.

## Wrong guess: the test's load was too high

For a while `scripts/test-history` sent an eighth of its load on two cores, and the check of training outages ended as soon
as any trainer answered, on every machine. The second change left a single trainer's failure, and every takeover after an
outage, without a comparison. Both are reverted, and `--require-coverage` now fails a run in which a check compares nothing.

The runs below all sent the full load. Each is one run, on two cores of a 32-core virtual machine at a load of 50 to 160,
where the speed of a core varied visibly with that load. They show mechanisms, and are too few to size a gain.

| Cluster | `max_lag` | Start, s | Result |
|---|--:|--:|---|
| 16 shards, 4 partitions | 5 s | about 140 | Both cores were saturated before the first event. Stopped during the first fault. |
| 4 shards, 2 partitions; Serial collector, and only C1 on ingest nodes | 5 s | 77 | 275 `STALE` refusals in the trainers' outage; no other violation until it was stopped. |
| The same, with only C1 everywhere and no warm-up | 5 s | about 85 | The first fault took 37 s instead of 49 s. Stopped; the flags were not kept. |
| 4 shards, 2 partitions, partitioned serving | 15 s | about 110 | No violation until it was stopped, but 40 s of `STALE` after every node restarted. |
| 4 shards, 2 partitions, warm-up of up to 120 s | 15 s | 175 | Passed, with no `STALE` at all. Two replicas used the whole 120 s. |

- **An idle log is not free.** Each appends five heartbeats a second to three cold storage nodes, so a cluster on two cores
  now has 7 logs instead of 21.
- **The warm-up was cut short.** Five seconds of wall time are half a second of CPU here. A restarted trainer then ran its
  backlog through uncompiled vector code, and one shard advanced by one step in 6 to 18 s, too slowly to confirm its head.
  The limit on two cores is now 60 s. Trainers needed 19 to 55 s.
- **A `max_lag` of 5 s is wrong for a failure timeout of 3 s.** The last proof can be 0.7 s older than the outage, and a
  coordinator begins to seal the logs only after the timeout, which leaves 1.3 s. In the second run the controller reacted
  after 3 s, and replicas refused until about 7 s. That is the documented behavior, so the test keeps the ratio of five to one
  that it has elsewhere. Its outages last longer than `max_lag` in either case, so the staleness checks lose nothing.

With these defaults both schedules passed on two cores, with 9,562 and 6,667 acknowledged batches and comparisons in all 24
checks. Ten time limits were missed, so two cores show safety only. On 28 cores both passed without a missed limit.

## A TLS cluster never started

`TlsIT` was still not ready after four minutes. The coordinators spent 1.2 cores in ZooKeeper's Netty threads, with over 100
abandoned connections waiting on one port. Thread dumps showed PBKDF2: ZooKeeper decrypts both PKCS12 stores for every
connection, and a coordinator has no SHA-256 intrinsic because it runs only C1. Clients timed out and connected again.

| Change, one run each | Failed ZooKeeper handshakes | Result |
|---|--:|---|
| The server loads its key once (`ssl.authProvider`) | 230 | No storage node had started after 150 s |
| That, and OpenSSL for the handshakes | 72 | **Ready after 149 s** |
| Both, and C2 in every node | 0 | The first storage node started later than without C2; stopped there |

Each new client session still decrypts the stores, which ZooKeeper offers no way to avoid.
