# An old drain request made a restarted storage node read-only (S8, O9)

**Found by** the storage tester and the operator tester, both models, who drained a node that had just crashed or hung, and started it again.

**Cause.** Only the node removes its request, so the next process served it.

**Fix.** A storage node discards its request before it registers. A drain that is still running stores it again. The drain's end leaves it,
because a hung process that resumes must still become read-only: its disk is about to be erased.

**Cost.** None.

**Test.** `StorageDrainIT.fencesALedgerWhoseNodesHaveRestartedAndLeavesNoRequestForTheNextProcess`.
