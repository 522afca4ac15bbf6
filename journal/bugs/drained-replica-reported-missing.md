# A drained replica was reported as missing

- **Found by** a tester, a model, as a lead, which the simulation confirmed.
- **Cause:** A drained replica's copies are offered again while its successors lag. If it exited then, it had work in the last placement, like a node that is lost during its drain.
- **Fix:** The placement remembers a finished drain in `Member.drained`.
- **Cost:** One more placement per drain, and a field of placement format 4.
- **Test:** `MembershipChangeTest.drainedReplicaIsNotMissingAlthoughItsCopiesWereOfferedAgain`.
