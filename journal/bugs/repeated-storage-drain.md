# A repeated storage drain reported success with two running copies (E7)

**Found by** the operator tester, a model. With another storage node down, a drain timed out and advised a repetition, which exited with 0.

**Cause.** The drain checks the copies of the fragments that it has moved, and kept their list in memory.

**Fix.** A drain marks its node in `/storage-members` before the first move. One that finds the mark checks every fragment that has a running node.
A list of the moved fragments could exceed the size of a znode.

**Cost.** A repeated drain also waits for ledgers that the node never had, and after `recover` for up to `log.orphan_delay`.

**Test.** `StorageDrainIT.repeatedDrainWaitsForTheThirdCopyOfALedgerThatTheFirstHasMoved`.
