# Admitting scoring calls by their wait

## Problem

An I/O thread scored each call as it read it. In an overload the queue was therefore in socket buffers and in the clients, where nothing measured it. One replica on one core,
offered 20,000 single calls/s, served them with a p99 of 1,020 ms. The existing limits counted calls, and applied only after a second.

A p99 in every 10 s allows about 100 ms of late service at an overload's start. Yet the backlog of a pause looks like an overload, and should be served.

## Earlier attempts

| Attempt | Result |
|---|---|
| [A shorter queue per connection](scoring-cost.md#overload) | 155 ms, and refusals far below the capacity |
| An unreleased version with time slices, which served the newest call first, refused at 20 ms, and began after 1 s | 51 to 54 ms for batches, 726 to 830 for single calls, and a late first second |

## Design

| Decision | Reason |
|---|---|
| A thread scores for 2 ms, and then reads. This is from the second attempt. | The backlog moves into a queue with ages. An idle thread still scores within the read. |
| A queue sheds once it is late (25 ms and over 32 calls), and has not shrunk in an interval of 30 ms after the first. | After a pause, arrivals are slower than the service, so the queue shrinks. Intervals count service, so a second pause does not end one. |
| A shedding queue refuses on arrival, beyond 10 ms of estimated work, and gRPC calls on their headers. | A refusal after a wait leaves no time for a retry. The estimate is the measured time per call, with the CPU that other threads took. |
| It also refuses calls that have waited for 25 ms, counted from the previous read of their socket. | A pause during an overload delays calls that the thread has not seen yet. |
| Within 2 s of a refusal, a late queue sheds at once. | Near the capacity, each new start raised a second's p99 from 18 to 44 ms. This was not measured again. |
| Beyond 2,000 per second and thread, refusals wait in order, for up to 1 s. A scoring stream is never parked. | Parked streams were served late. A delayed refusal holds its caller's slot, which throttles released clients and callers that retry at once. |
| Connections are accepted by a thread of their own. | The accept queue held up to 4,092 HTTP connections of an overloaded thread, whose requests took 1.1 to 3.0 s. |
| The client limits a connection to the calls that a refusal leaves pending, plus one per round trip. | The excess fails without I/O. |
| A retry on a replica that has just refused earns no refund, and leaves 200 attempts for hedges. After 20 ms, one per 500 responses is allowed. | It displaces another call, and late retries set the p99. Retries on other replicas are as before. |

## Results

`scripts/benchmarks/scoring-overload.sh` and its generator, with 200 candidates and no events. The replica had one core of a VM at a load of 100 to 200, whose host withheld up to a third of a core.
Its speed varied threefold between runs, so goodput compares only within a row. Three alternating runs, on a replica that had just started, for the first 10 s after a step:

| Offered per second | p99 of the admitted before, ms | After | Goodput before | After |
|---|---|---|---|---|
| Java client, 40,000 | 3,375, 434, 3,588 | 42, 31, 29 | 7,003, 6,778, 7,270 | 4,831, 7,606, 7,889 |
| Plain gRPC, 18,000 | 1,884, 1,917, 1,901 | **79**, 45, 34 | 7,155, 7,803, 7,043 | **2,874, 4,249, 6,167** |

With `bench --no-failover` at 20,000, two consecutive runs per release had a p99 of 319 and 213 ms before, and 28 and 18 after, with no second above 30.
They served 8,846 and 12,260 requests/s before, and **4,841** and 10,595 after. Whether the first run's loss is noise or compilation is unknown.

Single runs on a warm replica, before the rule for recurrences:

| Offered per second | Goodput | p99 of the admitted, ms |
|---|--:|--:|
| `bench --no-failover`, 20,000 | 7,888 | 21 |
| The same with the previous client | 12,243 | 23 |
| `bench`, 25,000 | 13,570 | 29 |
| Java client, a step to 30,000; then 60,000 | 16,551; 18,850 | 30; 35 |
| The previous Java client, the same | 16,745; 14,015 | 48; **65** |
| Plain gRPC, a step to 15,000; to 22,000 | 11,172; 12,384 | 36; 29 |
| HTTP, a step to 10,000, twice | 2,818, 4,371 | 23, 23 |

At 4,000 requests/s, pauses of 50 to 500 ms caused no refusal. After one of 1 s, about as many calls failed as had arrived during it.

## What remains

- **Plain gRPC callers lose goodput,** because the replica now reads and refuses every call, where it parked them. With immediate retries at five times the capacity, one run had 66%; [earlier](overload.md), 85%.
- **A connection has 5,000 streams.** With more excess calls per second than that, delayed refusals fill them, and calls wait in the caller. At 30,000/s on four connections the p99 was 774 ms,
  and 74 ms with at most 4,000 pending per connection.
- **A process's first overload runs uncompiled code,** in the replica and the caller. Its first 2 s had a p99 of 37 to 141 ms. A first second in which HTTP callers opened 4,000 connections had 128 and 860 ms.
- **Two replicas with events have no valid figure.** They had 74 and 97 ms, while the generator itself was 42 and 70 ms late at p99.
- Hedges continue in an overload, within their budget of a tenth, because they are what avoids a paused replica.
- The queue covers the wait for a thread, and not the wait for another replica's rows.

## On an idle machine

`scripts/benchmarks/scoring-overload.sh 0 single:20000` ran alternately on both commits. The old one's first run hit the timeout, which included compiling the generators.

| One core, offered 20,000 requests/s | `5f1c16d4` | `25f936f4` |
|---|--:|--:|
| p99 of the admitted, ms | 373, 309 | 21, 22, 22 |
| Served per second | 7,291, 8,629 | 8,709, 8,445, 8,301 |
