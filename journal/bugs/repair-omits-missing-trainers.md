# A repair stored an empty model beside running trainers

- **Found by** a tester of the fixes, a model. With both trainers cut off from the controllers, `recover --accept-loss` stored every shard with 0 rows, and the trainers then discarded the only copies.
- **Cause:** The command asked only the placement's live members, and took a call without a response for the absence of a copy. Ingest nodes were treated alike.
- **Fix:** `CopyHolders` also asks the missing members. The report names those that do not respond, and a repair that may lose data fails while one of them accepts connections.
- **Limit:** A node that the command cannot connect to looks like a lost machine. It is named, and `--accept-loss` continues without it, [unless the controller still lists it](repair-omits-unreachable-trainers.md).
- **Cost:** A paused or hung node must be resumed, stopped or removed before such a repair, and the logs stay locked until then.
- **Test:** `CopyHoldersTest`.
