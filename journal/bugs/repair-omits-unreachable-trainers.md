# A repair took a trainer that it could not reach for a lost one

- **Found by** a tester, a model, in the limits of [an earlier fix](repair-omits-missing-trainers.md). It was reproduced with a port that drops connection requests, not on a running cluster.
- **Cause:** `recover --accept-loss` treated every failed connection like a refused one. On a machine that a firewall separates from the trainers, it continued without what may be the only copy.
- **Fix:** A repair that may lose data also fails if a connection neither succeeds nor is refused, while the placement still has that node as a live member.
- **Not a bug:** A node that neither the controller nor the command reaches cannot be distinguished from a lost machine. The report names it, and `--accept-loss` is the operator's decision to continue without it.
- **Cost:** After the loss of most machines, the controller lists them as missing only once another node runs and its startup grace has passed. The repair must wait for that.
- **Test:** `CopyHoldersTest.unreachableNodePreventsALossUnlessTheControllerMissesItToo`.
