# Suspected losses and stalls of the storage that have no fix

**Found by** models, by reading. None of these was run; each follows from what a node can know.

| Case | Why it stays |
|---|---|
| A coordinator and its witness both return to volume snapshots of a clean stop, while a third node is absent | Every running disk is then byte for byte as after that clean stop, from which the cluster must start. Only the absent node knows better. [Waiting for it](../clean-stops.md) makes each restart beside a lost zone an outage. |
| Some storage nodes lack `node.zone` | Such a node can share a zone with any other, so no ensemble with it is provably safe. Using only the others [puts all load on the first three that restart](../ledgers-in-zones.md). Until the last restart the cluster is as safe as before it had zones, and the verdict is degraded. |
| An external bookie deletes a new ledger | Its collector deletes what its own ZooKeeper server does not list yet. A client can neither read that bookie's `verifyMetadataOnGC` nor make its server catch up. Tuvalu's own nodes set the key and synchronize their listing. |
| During a zone's outage, a slow storage node stalls appends | The only node of the second zone must acknowledge. For the other two, [BookKeeper's rule for fault domains](../ledgers-in-zones.md) was rejected. A spare node ends the stall after 1 s. |
