# A periodic dense network, and batches by their actual IDs

## The problem

Each step of the dense shard that had a gradient logged the whole network. With 30 features of dimension 64 that is 250 kB, so 200 events/s made the
storage nodes write 48 to 60 MB/s and each replica receive 7 to 9 MB/s, at only 30 to 37 steps per second.

## Options

| Option | Outcome |
|---|---|
| A longer step interval for the dense shard | Not built. Every token would wait for it, and so would the next swipe. |
| The same, and tokens ignore the dense shard | Not built. A restore's token would be reflected by a replica that still has the old network. |
| Commit the biases at every step, and keep the layers' gradients in the owner's memory | Not built. A takeover would lose gradients that the watermarks cover. |
| Publish whenever a request waits for a token | Not built. With many next swipes that is every step again. |
| **Steps that repeat their watermarks, and name the offsets whose gradients they defer** | Exactly-once training is unchanged, because the workers keep every uncommitted push. An operation on the dense shard ends the deferral. |

A credit decides, not a period. It starts full, so a cluster that is idle or under test by hand behaves as before. Row gradients add to it, so a busy cluster,
whose rows cost far more than the network, has a network in every step. The default network of 8.6 kB is never deferred.

| 200 events/s, 30 features of dimension 64, one run | Before | Now |
|---|--:|--:|
| Received by a replica, MB/s | 7.4, 9.3 | 1.4 |
| Written by four storage nodes, MB/s; 4.7 with the default schema | 48, 60 | 13.9 |
| Dense steps per second | 30 to 37 | 102 |

On real processes, `tuvalu bench` passed its audit at 1,000 events/s with a network of 66 kB and `trainer.dense_rate = 128KiB`, while the dense shard's owner was killed and restarted, and one of
five replicas was paused eight times.

## One update or many

The first version applied the sum of the deferred gradients. I expected no loss, because a busier cluster sums as many events per step. But the damping grows with a step's events, so the
network learned more slowly. The owner now updates a private copy at every step, and only the publication waits.

The table has the AUC of `tuvalu evaluate` on KuaiRand with 12 features, in a build whose dense network became visible every N ticks.

| Events/s | N = 1 | N | One update of the sum | An update per tick |
|--:|--:|--:|--:|--:|
| 200 | 0.7233 | 25 | 0.7229 | 0.7236 |
| 200 | | 100 | 0.7218 | 0.7234 |
| 2,000 | 0.7230 | 25 | 0.7211 | 0.7229 |
| 20,000 | 0.7197 | 28 | | 0.7192 |
| 20,000 | | 100 | | 0.7180 |

The last two rows only show that a long delay is stable: at that rate the rows pay for a network every few ticks. With the default keys, the rate and the workers' windows limit N to
about 28. `tuvalu evaluate` does not model the deferral.

A pull names the hash of the worker's network, and the response omits an unchanged one. Not done: a worker still pushes a whole dense gradient per batch.

## Batches by their actual IDs

A worker's batch and the request limits assumed full lists. Three lists of five IDs with `max_ids = 512` gave batches of 14 events, and 25,000 to 27,000 trained events/s. Batches now
have 1,030 to 1,060 events, as with `max_ids = 5`, and two backlogs on a loaded machine drained at 80,000 and 50,000 events/s.

`max_events` of the topology still means a count that is always accepted, because programs cut their batches by it. The servers accept more while the IDs are within
`max_request_ids`. The Java client, `replay` and `consume` still cut by `max_events`, and ingest merges their batches by actual IDs.
