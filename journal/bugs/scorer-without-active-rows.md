# A scorer that restarted with `serving.active_rows = 0` exited (R6)

The review tester, a model, restarted a cluster with that setting while the controller waited for a missing node. The scorer failed with `Invalid table segment`.

**Cause.** The stored placement still gave it every shard. It requested segments with a limit of 0, which means all rows, and could not import them.

**Fix.** A scorer without active rows follows no sparse shard, whatever the placement says.

**Cost.** None.

**Test.** `ActiveSetTest.scorerRestartsWithoutActiveRowsUnderThePlacementThatGaveItShards`.
