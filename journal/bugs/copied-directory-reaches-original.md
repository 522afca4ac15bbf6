# A copy of a local cluster read and wrote its original's nodes (E1, E2)

**Found by** the operator tester, a model. It copied a cluster's directory and started the copy with another `--base-port`. The copy's writers
fenced and overwrote ledgers on the original's storage nodes, whose next start failed on a delta log with an event log's entries (E1). The copy's
replica followed the original's trainers and returned their rows (E2).

**Cause.** A copy has the original's cluster ID, BookKeeper instance ID and secret, so it passes every check. Its metadata still has the
original's addresses, in the placement and in the storage nodes' registrations.

**Fix.** The first start in a copied directory replaces the generated cluster secret, which every internal connection requires. A secret file of the
user's is never changed, so that copy is refused while its original exists with the same secret.

**Cost.** A moved directory gets a new secret too. Disks that are cloned by hand, without `up`, still need a new secret from the operator.

**Test.** `DirectoryCopiesTest`.
