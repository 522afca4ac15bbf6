# The log: BookKeeper rather than Kafka

## The problem

An event passes through two durable logs before a replica sees it: its partition's event log, and the delta log of
every shard that it touches. Freshness is decided by the slowest of those shards, so the log's tail latency matters far
more than its throughput. The budget for the whole path is 100 ms at p99, and the loss of a machine may cost 3 s.

## Earlier probes

These figures predate this code and were not repeated with it. Sixteen two-core storage machines took 220 MB/s in all,
with three copies and an fsync before each acknowledgement. Each delta log had one append in flight, every 25 ms, for
45 s. Only the Kafka runs had readers (three consumers, which a Kafka design would need), so the comparison favors the
other two.

| Log | Runs | Commit p50, ms | p99 | p99.9 | Last partition committed, p99 | Stall when a node is lost |
|---|---|---|---|---|---|---|
| Kafka 4.4 | 4 | 13-25 | 41-115 | 176-304 | 294-530 | 0.9-2.5 s tuned; 9-43 s with defaults (one host) |
| BookKeeper 4.18 | 3 | 4 | 7-9 | 16-31 | 36-40 | 0.3-1.0 s (one run) |
| Sockets and `fdatasync`, 2 of 3 | 1 | 2 | 5 | 8 | 30 | not measured |

## The choice

Kafka acknowledges when every in-sync copy has the entry, so each slow disk delays its partitions, and an event that
needs 16 partitions nearly always meets one. That alone is three to five times the freshness budget. BookKeeper's writer
sends to three nodes itself and waits for two, which hides one slow node and comes within 10 ms of the floor. Its fencing
also gives a shard exactly the single writer that exactly-once training needs.

A log of our own on sockets would gain those 6 to 10 ms, and would need its own recovery, repair and garbage collection.

The price is that BookKeeper provides ledgers rather than logs ([log-takeover.md](log-takeover.md)), and that its
defaults are unsafe with replaced disks ([storage-guards.md](storage-guards.md)).

## Measured with this adapter

```sh
scripts/maven -Dquick -pl modules/storage -am test -Dtest=StorageBenchmark -Dsurefire.failIfNoSpecifiedTests=false
grep p50 modules/storage/target/surefire-reports/*Benchmark-output.txt
```

One otherwise idle 32-core AMD EPYC machine ran 3 coordinators and 4 storage nodes on one disk, with the C1 compiler
only. Sixteen ledgers each appended every 25 ms for 7.5 s, after a warm-up of the same length. Latency runs from the
scheduled time. Ranges cover three runs of each setting, run alternately.

| Entry size | Rate | Journal syncs when its queue is empty: p50 / p99, ms | Journal waits 1 ms for a group |
|---|---|---|---|
| 1 KB | 0.6 MB/s | 1.8-2.2 / 2.9-3.2 | 2.5-2.6 / 3.6-4.6 |
| 30 KB | 19 MB/s | 2.6-3.5 / 8.5-9.7 | 3.0-3.4 / 6.3-10.6 |
| 150 KB | 96 MB/s | 4.5-6.1 / 13-21 | 5.2-7.9 / 18-19 |

Syncing at once saves about 0.5 ms on small entries and is within the noise on large ones, so it is on. All three copies
share a disk here, which separate machines do not.

## Takeovers

The same benchmark faults one node and at once takes over 12 ledgers (recover, read, create, append). The table gives
the slowest of the 12, in ms, over every round.

| Fault | Slowest takeover |
|---|---|
| None; the first round is cold | 93-343 |
| Storage node paused | 73-291 |
| Storage node killed | 114-158 |

| Fault | BookKeeper's ZooKeeper client, 50-200 ms retries (3 runs) | `FailoverZooKeeper` (2 runs) |
|---|---|---|
| Each coordinator paused in turn | 81-4,408 | 77-1,298 |
| Each coordinator killed in turn | 92-2,314 | 226-604 |

The stock client notices a paused server after two thirds of its session timeout and then sleeps up to a second.
`FailoverZooKeeper` instead opens a session with every server and keeps the first that works. Its worst case is a paused
leader, where the election timeout of 600 ms and the election itself come first.
Its third run failed with an exception before the first measurement. The message was not captured, and 74 repetitions of
those steps on a busy machine did not reproduce it. The stock client's runs also had the 1 ms journal wait.

### Wrong guesses

- **Parallel recovery reads.** I turned on `enableParallelRecoveryRead` with batches of 8, to avoid waiting for a paused
  node. Takeovers then took 6.4 s. Version 4.18.2 reads that setting and never uses it, and within a batch one answered
  entry suppresses the speculative retry of the others, so they ran into the 5 s timeout. Recovery now reads one entry at
  a time, from the node with the fewest unanswered requests.
- **`injectSessionExpiration` to abandon a session.** It hung a TLS test for good: a connection attempt that finished
  afterwards marked the session as connected again, with no thread left to serve it. Queuing a close request first sets a
  flag that nothing resets.
- **Batch reads under TLS.** They exist only in version 2 of the bookie protocol. A bookie answers a TLS upgrade that is
  not yet authenticated with a version 3 error, which a version 2 client would have to decode (read in the source, not
  tried). TLS therefore uses version 3 and up to 32 single reads at once.
