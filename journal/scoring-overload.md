# The latency of admitted scoring calls in an overload

## Problem

At two to three times an I/O thread's capacity, admitted requests had a p99 of 226 to 721 ms. The thread scored each call as it read it, so the backlog was in
socket buffers and in the client, behind HTTP/2's flow control. The two existing limits counted calls: 128 per connection, and 128 connections per round.

## Design

| Decision | Reason |
|---|---|
| The thread scores for 2 ms, and then reads its sockets. | Reading a batch costs a small part of scoring it, so the backlog moves into a queue whose age is known. Without a backlog, a call still runs inside its read. |
| Refusals begin after 1 s. | A burst, or the backlog of a pause, is served in full. |
| A shedding queue serves the newest call first. | The admitted calls then wait for a few ms instead of 20. |
| A call is refused once it has waited for 20 ms. | It needs no estimate of a call's cost, which varies a hundredfold. A retry still fits into 50 ms. |
| A queue of under 22 to 128 calls is never late. | Callers that wait for each response bound their own queue, and refusing them on a slow machine helps nobody. |
| Large calls have the same queue, in front of their thread pool. | Their wait was bounded only by memory. |

## What the first version missed

One run each on an idle machine, with one I/O thread that serves 16,000 to 19,000 requests/s of 200 cached candidates. The Java client's times include its retries.

| At three times the capacity | Goodput | p50 / p99 of the admitted, ms | Cause, from reading the code |
|---|--:|---|---|
| HTTP | 71% | 3 / 16 | |
| Java client, with its limit of 43 pending batches | 86% | 55 / 133 | The window of 512 KiB holds five batches, so the queue stayed in the client, and never looked long. |
| The same, with a limit that falls to the pending calls, and slices of 4 ms | 87% | 13 / 206 | The same, whenever that limit had expired |
| Single gRPC calls, slices of 4 ms | 55% | 113 / 298 | Reading a call only to refuse it costs a large part of serving it. Parked streams were admitted however long they had waited. |

So a connection with batches gets a window of 3.5 MiB, a shedding thread refuses calls on their headers while its queue is long, and a parked scoring call is admitted
only within 10 ms. Other connections keep the small window: with single calls, a larger one would fill a thread's time with reading.

## Result

The second version alternated with the previous release on an otherwise idle 32-core VM, where three clusters ran at once, each with one replica and one I/O thread. The host withheld
CPU in the first pair of runs. The Java client ran in `tuvalu bench --rows 500000 --event-rate 0 --warmup-seconds 5 --seconds 5`. The other two are those of `OverloadBenchmark` without
retries, measured for 3 s after 3 s at each load, and relative to their own closed-loop capacity.

| Load | p99 of the admitted before, ms | After | Goodput before | After |
|---|---|---|---|---|
| Java, 9,000 requests/s | 1,688, 18, 13 | 38, 14, 23 | 5,513, all, all | All |
| Java, 25,000 | 815, 713, 741 | **75, 80, 76** | 16,386, 18,040, 20,744 | 18,721, 19,818, 19,544 |
| Java, 45,000 | 983, 831, 786 | 48, 47, 46 | 10,891, 11,960, 16,725 | 10,459, 15,558, 14,396 |
| gRPC, 0.7 times | 32, 15, 55 | 21, 18, **357** | All | All |
| gRPC, 1.4 times | 306, 152, 239 | 36, 29, 32 | 69%, 73%, 89% | 83%, 87%, 93% |
| gRPC, 3 times | 369, 263, 342 | **600, 856, 575**; p50 15 to 20 | 73%, 78%, 78% | 65%, 56%, 55% |
| HTTP, 0.7 times | 19, 9, 37 | 26, **354, 114** | All | All |
| HTTP, 1.4 times | 118, 190, 113 | 14, 9, 12 | 74%, 90%, 100% | 57%, 75%, 70% |
| HTTP, 3 times | 81, 132, 112 | 19, 21, 15 | 97%, 81%, 103% | 51%, 62%, 49% |

The bold figures led to three more changes. Their causes are inferred, and [the final version's runs](#the-final-version) do not confirm the one for gRPC.

| Figure | Probable cause | Change |
|---|---|---|
| The tails at 0.7 times | That version also served the newest call first during the second before the refusals. I expected it to keep the bound at the start of an overload, where the p99 still was 0.6 to 1.6 s. After a pause it starves the oldest calls: at a utilization *u*, for the pause divided by 1 - *u*. | Calls run in order until the queue sheds. |
| Java at 25,000 | A successful retry was refunded, so there were 25,000 to 29,000 retries for 94,000 to 99,000 successes, and the fourth attempts set the p99. | No refund from a replica that refuses other calls |
| gRPC at 3 times | The generator's 20,000 pending calls are parked until their deadline of 2 s, so its load comes in waves, each of which got a new second without refusals. | A recurrence within 5 s sheds after 100 ms. |

### The final version

38118779 alternated with 5f1c16d4 by the same method on another VM, whose host withheld at most 0.2 cores. The capacity was measured for 3 s after 12 s of warm-up. For gRPC it was 6,922, 13,699 and 14,157 requests/s before,
and 9,338, 15,165 and 14,605 after; for HTTP 2,570, 5,995 and 5,344, and 4,017, 5,528 and 5,997. The first pair's goodput later exceeded those figures, so its loads were lower than their labels. Goodput is in requests/s.

| Load | p99 of the admitted before, ms | After | Goodput before | After |
|---|---|---|---|---|
| Java, 9,000 requests/s | 676, 25, 15 | **57, 54**, 23 | All | **7,748**, all, all |
| Java, 25,000 | 922, 836, 786 | **51, 54, 51** | 9,363, 13,989, 13,794 | 7,268, 15,632, 12,110 |
| gRPC, 0.7 times | 12, 22, 58 | 15, **109**, 27 | All | All |
| gRPC, 1.4 times | 1,854, 1,233, 411 | 25, **461, 342** | 10,477, 11,222, 9,660 | 10,237, 13,028, 10,767 |
| gRPC, 3 times | 451, 375, 275 | **830, 726, 747** | 10,897, 11,854, 10,732 | 11,942, 12,430, 11,324 |
| HTTP, 0.7 times | 4, 9, 11 | **92**, 6, 7 | All | **84%**, all, 97% |
| HTTP, 1.4 times | 137, 87, 94 | 14, 20, 14 | 2,829, 5,481, 5,385 | 4,685, 3,918, 3,837 |
| HTTP, 3 times | 84, 91, 82 | 13, 13, 14 | 5,040, 5,748, 5,697 | 3,108, 5,338, 4,225 |

**At 3 times, single gRPC calls still have about twice the p99 of the previous release**, though no longer less goodput. At 1.4 times they beat that release, but in two runs were over ten times slower than the second version.
The tails at 0.7 times are shorter than the second version's, but two of six exceed 50 ms, against one before. The Java client just misses 50 ms at 25,000; 45,000 was not repeated.

### An attempt at the tail of single gRPC calls

Two causes were found, and neither is confirmed as the main one.

- **The generator pauses.** It keeps 20,000 parked calls on a heap with the parallel collector. On a loaded machine that paused it for 88 to 152 ms every 2 to 5 s, or 3% of the time, which sets a p99 by itself.
- **Admitted calls whose messages have not arrived are in no queue.** From reading the code: while the scoring queue is short, a burst of headers is admitted without a limit, because a connection's
  own limit applies only after it has been exceeded for a whole second.

A change applied that limit at once within 5 s of the thread's last refusal. The runs offered 33,000 calls/s, at a load of 200 to 440 on 32 cores, where the replica served 1,400 to 5,300.

| Generator's collector | p99 of the admitted without the change, ms | With it | Served calls over 250 ms inside the replica, without; with |
|---|--:|--:|---|
| Parallel | 522 | 545 | |
| ZGC | 484 | 338 | 5.9%; 0.9% |
| ZGC | 629 | 1,602 | 3.1%; 4.3% |

That shows no gain, so the change was not kept. It should be repeated on an idle machine, with ZGC in the generator.

## What remains

- The calls of an overload's first second are late. The wait in the sockets during a pause is unknown, so the queue cannot tell that backlog from an overload any sooner.
- The cause of the tail of single gRPC calls is unknown.
- HTTP calls lose goodput. An HTTP refusal must read the body, and by the figures above costs about 70 us, where a response costs 160. The previous release refused fewer attempts, because the generator's 4,000 connections waited.
