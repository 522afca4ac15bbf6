# From the placement to the first fresh score

## The floor

Counted from the code, with a round trip (RTT) of 2.5 ms and an estimate of 8 ms for a ZooKeeper write (W):

| Stage | Sequential calls | ms |
|---|---|--:|
| The placement reaches the successor | Half an RTT | 1 |
| Read the log's metadata, and claim the epoch | RTT + W | 11 |
| Recover the open ledger: read its metadata, mark it, fence, read, write back, close | 4 RTT + 2 W | 26 |
| Create the next ledger | Beside the recovery | 0 |
| List that ledger | W | 8 |
| Open the old ledger and read the entries that the standby lacks | 3 RTT | 8 |
| Ingest: commit and acknowledge the waiting batches | 2 RTT and an fsync | **61 in all** |
| Trainer: watermarks, events, pull, push, commit, two relays | 5 RTT and an fsync | **69 in all** |

I expected serial metadata calls and ledger creation to dominate. The creation was already hidden, and each of the four writes
[guards a race](log-takeover.md), so the storage code is unchanged. On real processes over loopback, one ingest takeover took 66 ms from the
controller's log line to the leader's, on a machine at a load of about 80.

## What lay above it

`TakeoverTest`, from the placement until every batch of the outage is visible on all replicas. A store operation takes 6 to 10 ms; one seed; ms:

| Fault | Before | Now |
|---|--:|--:|
| A trainer is killed | 240 | 70 |
| A trainer is paused, or cut off | 69, 80 | 69, 70 |
| An ingest node is killed | 224 | 91 |
| An ingest node is paused, or cut off | 91, 73 | 101, 77 |

After a kill, the workers' backoff had grown to 250 ms. A successor that got the placement a little later refused their first stream, and they waited
that long again. A placement now resets the backoff.

The simulator charges nothing for CPU or for a store's bandwidth. The following come from reading the code, and their gains were not measured.

| Cost | Change |
|---|---|
| After an hour at the peak, a new leader [read up to 72 MB](ingest-deduplication.md) per partition before its first acknowledgement: 240 ms at 300 MB/s. | Every ingest node polls each leader every 50 ms for its entries without their events. |
| The client repeated a batch after 300 ms, and the first repetition could go to the paused leader again. | 100 ms, and up to 300 ms for large batches. |
| An ingest node had no warm-up. | It calls a loopback server, and gets no partition meanwhile. That took 18 to 30 s at a load of 80. |
| A slow or paused trainer stays a standby, and got its shards back however far behind it was. The takeover then replayed the difference, which may be the 3 to 6 s seen with a billion rows. | It gets no work until its copies have been timely for 2 s. |
| A new standby imports up to 96 MiB/s at about 0.8 us per row, which is three quarters of a loop that an owner may share. | A quarter of the loop on a node with work. Rebuilding a standby there takes up to three times as long. |
| A new owner did not know the last checkpoint's size, and started one at once if its log exceeded 256 MiB. | The table's memory serves as that size. |

## The pull that waited 2 s

At the peak, a cut-off trainer sometimes delayed one partition by the pull timeout. The simulator missed that because it cut all links at one instant. With the links
failing over 30 ms, 3 of 16 seeds took 1.8 to 2.0 s. The owner had reported a version that its standby lacked, so the standby refused the hedge. The pull then had no peer left, and waited for the owner.

While a read has a call open to a slow or absent node, it now repeats its other peers every 25 ms. All of 48 seeds are under 0.5 s. Failing every call to a slow node was
rejected: such a node may hold the only copy, and its probes must continue.

A hedge also penalized the late peer at once. A pull takes about one hedge delay at the peak, so workers often preferred a paused or slow standby to a healthy owner. A peer is now
penalized only if the read finishes without it.

| Other waits for a failed node | What ends them |
|---|---|
| Pushes, events and steps | The placement replaces the stream. |
| Forwarded batches and the heads of a barrier | The new epoch starts another attempt. |
| Proofs of freshness | Rounds overlap, so none waits for another. |
| The confirmation of a `previous_token` | Its timeout of 200 ms. |
| A snapshot's segments | Their timeout of 10 s, which delays only a loading copy. |

## The return of a restarted trainer

At the peak, work returned to a restarted trainer at a cost of 0.60, 1.05 and 0.76 s. I suspected the replay or a read of the event log. But the leader keeps 16 MiB of entries in memory,
and most returns after a pause cost under 0.5 s.

The JIT is the likelier cause. In one local run at 200,000 events/s, on a busy machine, freshness rose from about 50 to 375 ms on the return. The trainer's compilation log had 2,000 lines in those two seconds.
Real pushes and batches deoptimized six methods that the warm-up had compiled, among them `GradientCodec.addRows`, `BatchKeys.sortKeysByShard` and `SkipRuns.scanRecords`.
The warm-up had batches of one size and no pulls. It now has [a second phase](warm-up.md#a-returning-trainer).

## Who follows a partition

One standby per partition would need a field in the placement, and a planner that keeps it. Every node's heap limit already covers all
partitions, because the last survivor leads them all, so every node follows all. A poll has about 22 bytes per batch. The calls per node grow with the number of
partitions: 300 a second at 16 busy ones.

A standby must not outlive a loss of the log's tail, or it would report lost batches as duplicates. Such a loss is always followed by 20,000 padding entries, and a state
that is over 2,000 entries behind is discarded.

## Aborted checkpoints

A successor could continue its predecessor's checkpoint, but that needs a stored record of partial ones. Instead, a checkpoint that starts with k times the
log's limit is written k times as fast. The log stays bounded while takeovers are further apart than one checkpoint at full speed. No test covers this.

## Storage nodes and coordinators

An append needs neither ZooKeeper nor the third copy. In one run of `python3 -m checker run` at 40 batches/s, the longest acknowledgement and visibility were, in ms:

| Node | Killed | Paused | Slow |
|---|---|---|---|
| Storage | 75, 120 | 34, 95 | 29, 103 |
| Coordinator | 20, 106 | 13, 104 | 77, 108 |

The checker drew those coordinators at random, so the run does not single out ZooKeeper's leader.
