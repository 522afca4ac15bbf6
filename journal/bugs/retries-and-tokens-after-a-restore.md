# Open: tokens after a restore

Testers, which are models, showed that a token counts as reflected after a restore has undone its event, or in a copy of the cluster.
The options below were checked against the code, and none was built.

| Option | Finding |
|---|---|
| A new tag after each restore or copy | Every stored token would stop being reflected, also those whose events the snapshot has. |
| Refuse offsets between the snapshot's cut and the restore's beginning | Heartbeats fill that range too, so barriers without an undone event would fail. Every restore's range must stay in the steps. A merged token hides an undone offset below a later one, or stays unreflected until each of its partitions has a newer event. |
| The incarnation in the token | It changes with each restart of the coordinators, so each node needs the offsets at which all earlier ones ended. The released client's merge keeps only the larger tag. |
