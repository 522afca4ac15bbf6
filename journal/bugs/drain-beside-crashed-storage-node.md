# A storage drain succeeded just after another node had crashed

**Found by** a model that read the drain, and shown on real storage nodes. Within seconds of another node's SIGKILL, a drain reported success although a moved ledger had two running copies.

**Cause.** The drain took a registered node for a running one, and a registration lasts until its session expires.

**Fix.** Before it returns, the drain reads an entry from every node of the fragments that it has moved.

**Cost.** About one read per storage node.

**Test.** `StorageDrainIT.repeatedDrainWaitsForTheThirdCopyOfALedgerThatTheFirstHasMoved`, whose first attempt follows the SIGKILL.
