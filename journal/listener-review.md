# A review of the listeners, and of chosen IDs

A model read the code behind each listener, and compared it with the manual. It ran no probe of its own.

| Listener | The manual requires | In the code | Test |
|---|---|---|---|
| Internal calls | The cluster secret | `Handshake` precedes every handler. The calls of storage nodes and of `recover` use the same transport. | `AuthenticationTest` |
| ZooKeeper clients | The secret | A session needs SASL. The admin server and all four-letter commands are off. | `SecurityIT` |
| ZooKeeper's quorum and election | The secret | SASL is required of both ends. | `SecurityIT` |
| BookKeeper | The secret | The authentication provider is always set, and the HTTP server is never enabled. | `SecurityIT` |
| gRPC and HTTP | A token, apart from probes and static files; on loopback also apart from metrics and reflection | The exemption follows the bound address, so `node.listen_on_all_addresses` ends it. | `TokenScopeTest` |
| `node.monitoring_port` | A token for `/metrics`, except on loopback | The same rule; without a token file it refuses. | `MonitoringServerTest` |
| `consume --metrics-address` | Nothing | It binds loopback by default. | |

No listener requires less than the manual says. The client for S3 was not reviewed.

A clone of all disks keeps the original's secret and addresses, so no node can distinguish it from a restart. Only the operator can give it another secret, as the manual says and `up` does.

## Chosen IDs

A writer can make a table drop other users' new rows. The hash of a key is public and invertible, so 24 MiB of chosen rows, or twice a segment's part of the capacity, [fill one segment](bugs/full-segment.md).
Its further new IDs then get no row, although the table has free capacity. With the default 1,024 segments that affects a thousandth of one shard's new IDs per filled segment, which count as evicted.

| Option | Why not |
|---|---|
| A hash with a secret of the cluster | It changes every stored shard, snapshot and digest, so an existing cluster would need an export and an import. |
| Evicting the segment's idlest row for the new one | The writer would then remove trained rows. |
| A higher limit per segment | One segment multiplies a replica's memory, and must fit a message. |

The bug is open: `FullSegmentTest.chosenIdsKeepNoOtherNewRowOutOfATableWithFreeCapacity` is expected to fail. The same writer can evict every row with random IDs, but must send the whole capacity for that.
