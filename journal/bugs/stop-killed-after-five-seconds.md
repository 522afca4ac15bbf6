# `stop` and `down` killed a node after 5 s and reported success

**Found by** the reviewer, a model, who stalled a storage node's disk for 7 s.

**Cause.** The commands allowed 5 s, the node 15 s, and the manual 20 s.

**Fix.** One constant of 20 s. A command that kills a node names it and exits with 1. A paused node is resumed, so that it stops cleanly too.

**Cost.** A hung node delays `stop` by 20 s, and `down` by 20 s for each of its three groups of nodes.

**Tests.** `ProcessesTest`.
