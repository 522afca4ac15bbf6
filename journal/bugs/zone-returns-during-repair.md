# A zone that returned during the repair left ledgers misplaced

**Found by** a tester, a model. 128 ledgers stayed `ledgers_under_replicated`, and no copy moved until a storage node was restarted.

**Cause.** The other nodes finished their round with the topology of its start, and kept moving copies away from the returned nodes.
Those had cached the same ledgers as stable, and were the only possible targets.

**Change.** A round ends before its next relocation once the topology differs, and no ledger counts as stable while any running member reports a finding.

**Cost.** Three metadata reads per relocated ledger, and a read of every ledger's metadata in each audit while the cluster is degraded.

**Test.** None yet, and the tester's scenario has not been repeated with the change.
