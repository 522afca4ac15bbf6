# Changing the schema of a running cluster

A new feature needed a second cluster, and an objective could not be added at all. Logged batches, gradients, the dense network, segments and files of
dormant rows were all laid out by the configured numbers of features and objectives.

## Where the change takes effect

| Option | Result |
|---|---|
| A logged operation, committed in a dense step | Not built. Ingest nodes follow no shard, so they need the placement anyway. A restore would have to replace the network and keep the schema. |
| A barrier at which all nodes switch | Not built. It cannot wait for a node that is down, so such a node must handle both shapes in any case. |
| An append-only schema in the placement, and data that states its shape | Chosen. Nodes switch at any time and in any order. |

An absent optional feature adds exact zeros to every sum, so a replica can pad or truncate any network to its own schema, and never waits. Only
writers wait for newer data's schema. A batch needs no feature count, because every appended feature has a column of ID counts.

`enabled` changes scores, so it cannot follow each replica's configuration: equal versions would give different scores. The dense owner writes it into the network.
Workers follow their configuration, so that disabling also applies to the backlog.

## The bias of an appended objective

A default row has 43 bytes in 44, so one spare bias makes it 48 on every copy of every cluster, and needs four bits per weight in steps instead of two. Clusters of earlier
releases would have no spare one. Widening rows in place changes pages, steps and files under their readers.

An objective can do without a bias, and learn from the embeddings and the dense network. `evaluate --holdout 0.2` on the KuaiRand example of `docs/model.md`, one deterministic run each:

| `model.bias_count` | Watch time AUC | `long_view` AUC, per user | `like` AUC, per user |
|---|--:|--:|--:|
| 3 | 0.765 | 0.729, 0.653 | 0.838, 0.655 |
| 1 | 0.766 | 0.723, 0.647 | 0.814, 0.620 |

The loss is real for a rare objective, which the first one's embeddings describe poorly. It was accepted, because it costs no other cluster anything, works for any
cluster up to eight objectives, and a restore into a new cluster removes it. Spare biases that an operator reserves at creation were not built.

## What failed

- Truncating a network to one objective dropped the first objective's dimension scales, which a single objective lacks. A replica that had not yet
  received the schema then scored slightly differently at equal versions. The unit test had only converted untrained scales; the simulation found it.
- A missing bias is read as the adjacent weight times zero. The sign of that zero reached `explain`, and differed between replicas.
- A replica that was paused during a change refused a new field with 400 as it resumed. It judged its placement by the time of the last response, which answered a heartbeat from
  before the pause. It now counts from the heartbeat's sending. A history check on real processes found this; the simulation has no public server.
- A push's seed count was first its last byte. A truncated push then looked valid, because the last seed is the count less one.
- The limit on a batch's events was the ID limit divided by all features, so the eighth feature would have refused an old client's batch of 50,000. It now counts the required ones.
- `consume` ignores unknown fields, so with a cached topology it would have dropped a new feature silently. It now reads the topology again for such a batch.
