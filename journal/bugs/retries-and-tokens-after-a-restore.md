# Open: retries and tokens after a restore

Testers, which are models, showed two faults. A new cluster trains a retry of a batch that its snapshot has, and a token counts as reflected after a restore has undone its event, or in a copy of the cluster.
The options below were checked against the code, and none was built. Both faults keep their expected failures.

## A retried batch

| Option | Finding |
|---|---|
| Refuse batches for one retry horizon after the snapshot, as a repair does | Nothing distinguishes a retry from a new batch, so every move to a new cluster would stop its events for up to an hour. |
| Refuse by `deadline_unix_ms` | It is optional, and bounds an attempt, not the first one. |
| Copy the leaders' sets into the snapshot | A set has seconds, not offsets. A fingerprint from after the cut would drop a retry that the model lacks, which is worse than training it twice. |
| **The same, with an undo log back to the cut, like `SourceHistory`** | The remaining option. It needs a paged call, a snapshot file, and a control record at cluster version 2 that standbys and repairs understand. |

The last option has an unsolved cost. A fingerprint does not give its batch's routing hash, so a cluster with other partitions must load every one into each partition, and one ingest node may hold 210M.

## A token

| Option | Finding |
|---|---|
| A new tag after each restore or copy | Every stored token would stop being reflected, also those whose events the snapshot has. |
| Refuse offsets between the snapshot's cut and the restore's beginning | Heartbeats fill that range too, so barriers without an undone event would fail. Every restore's range must stay in the steps. A merged token hides an undone offset below a later one, or stays unreflected until each of its partitions has a newer event. |
| The incarnation in the token | It changes with each restart of the coordinators, so each node needs the offsets at which all earlier ones ended. The released client's merge keeps only the larger tag. |
