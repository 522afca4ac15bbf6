# Deduplicating retries at ingest

## Problem

A partition's leader must recognize every batch of the last hour, also right after a takeover. At 4,000 batches/s that
is 14.4M fingerprints, or 900,000 in each of 16 partitions. The events are truncated long before the hour ends, so the
fingerprints need storage of their own, and a new leader has about 1 s to load them.

All times below are from one core of a shared 32-core AMD EPYC machine, JDK 25 with G1, three consecutive runs in one
JVM (the first includes JIT compilation). They come from throwaway drivers around the classes named here. None of them
includes a real disk or network.

## The set in memory

| Structure | Fingerprints | Bytes each | Inserting all, ms | Slowest operation, ms |
|---|---|---|---|---|
| `LinkedHashMap` of `Fingerprint` objects | 900,000 | 84 | 1,021 / 624 / 680 | 72 / 72 / 71 |
| | 3,600,000 | 82 | 2,579 / 3,038 / 3,625 | 395 / 419 / 308 |
| `FingerprintSet` | 900,000 | 33 | 302 / 401 / 212 | 1.0 / 45 / 1.2 |
| | 3,600,000 | 34 | 1,338 / 1,427 / 1,268 | 16 / 15 / 12 |

The map's insertion time includes two clock reads per operation, so that column favors the set somewhat. The set's size
and slowest operation were taken over two further horizons of steady insertion and expiry. The slowest operation includes
garbage collection and scheduling on a busy machine; the 45 ms outlier was not investigated.

The map's worst pause is several times the 25 ms acknowledgement target, so the set has 256 segments of primitive arrays
that are rebuilt one at a time. A slot holds the second of its commit, and expiry only raises a threshold. The arrays
are on the heap: they contain no references to trace, and a lost leadership has nothing to close.

The set stores no offset per fingerprint. A duplicate is acknowledged with the committed end of the log, which covers its
original and saves 8 bytes per slot.

## Storing the set: checkpoints instead of an index log

The first plan was a second log per partition that lists the fingerprints of committed batches. It was dropped while its
entry format was being written, for these reasons; it was never run, so there is no measured comparison.

- Its entries live for an hour, but share the storage nodes' files with events and deltas that live for seconds. Each
  entry pins a file, or compaction copies it again and again.
- A log writer that appends less than once a second needs the metadata store for each acknowledgement. One that appends
  more often leaves thousands of small entries for the next leader to read from scattered positions.
- It is a second writer that can be fenced or fail independently of the first.

A checkpoint has none of these problems. If it fails, truncation waits and acknowledgements continue. The price is that
each one rewrites the whole set, at 20 bytes per fingerprint. A checkpoint starts when the events since the previous one
reach three times its size, so under heavy traffic it adds 33 to 44% to the event bytes written, and a takeover at peak
reads about 18 MB of fingerprints and up to 54 MB of events per partition.

A checkpoint lists a segment's fingerprints in slot order. Passing them to the ordinary `add` is slow, because a table
that is still small maps consecutive records to one probe chain. `loadSegment` sizes the segment first:

| Fingerprints | Loading through `add`, ms | `loadSegment`, ms | Encoding, ms |
|---|---|---|---|
| 900,000 | 673 / 655 / 510 | 84 / 25 / 28 | 179 / 94 / 19 |
| 3,600,000 | 7,084 / 8,951 / 9,879 | 147 / 129 / 78 | 88 / 88 / 64 |

A whole takeover in the simulator, with 900,000 fingerprints and 3,300 batches of 500 events to replay, took 145 / 31 /
30 ms of processor time and 82 to 84 ledger operations. The simulated stores have latency but no bandwidth limit, so the
time to transfer the 72 MB comes on top. Accepting a batch of 500 events took 35 / 40 / 49 us and a batch of one event
8 / 5 / 3 us, simulator included.

The weak case is a long run of tiny batches: the set and the replay grow with the number of batches, and the default
limit of 32M fingerprints is reached after 11 minutes at 50,000 batches/s. Ingest then refuses new batches.

## Age

Monotonic clocks of different processes cannot be compared, and wall clocks jump. Each partition therefore has a clock
that is stored in the checkpoint and runs only under a leader. A takeover loses the time since the last checkpoint, and
replayed batches start at age zero. Both errors keep a fingerprint longer, never shorter.

## Do the tests notice a broken rule?

Each rule was broken in turn, and the module's tests were run with 200 seeds of `IngestSimulationTest`.

| Change | Scripted test that failed | Seeds that failed |
|---|---|---|
| Forget old fingerprints at the limit | `refusesNewBatchesAtFingerprintLimitUntilOldOnesExpire` | 0 |
| Add a fingerprint to the set before its commit | `checkpointOmitsUncommittedBatch` | 0 |
| Replay from the log's start when that is past the checkpoint | `startsAgainWhenLogWasTruncatedPastLoadedCheckpoint` | 0 |
| Truncate past the checkpoint | `keepsTrainedEventsUntilCheckpointCoversThem` | 38 |
| Truncate past the trained offset | none | 170 |
| Acknowledge a duplicate before its original commits | `acknowledgesDuplicateOnlyAfterOriginalIsCommitted` | 200 |
| Advance the clock at a takeover | `remembersBatchUntilHorizonAcrossLeadersAndThenForgetsIt` | 0 |
| Answer a head from memory | `deposedLeaderDoesNotRespondFromMemory` | 31 |
| Let a caller join a running barrier round | `callerDoesNotJoinRunningRound` | 197 |

Random schedules alone missed four of the nine. Two of those need a limit or a horizon that the random runs never reach.
The other two need a narrow interleaving, which the scripted tests force by delaying chosen storage operations.

## Mistakes

- Batches that waited for a failover were first retried every 25 ms each. At 50,000 batches/s, one second without a leader
  for a quarter of them would have meant 500,000 attempts a second. They now back off to 320 ms, and a new placement
  retries them at once.
- The first version reported no unreachable peers, because a failed batch does not distinguish a broken link from a
  leader that is recovering, and moving a recovering partition only restarts its recovery. A separate probe call now
  makes the distinction.
