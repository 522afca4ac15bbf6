# BookKeeper's daily collection could delete a copy during its rebuild

**Found by** a tester, a model, who read the code. It was not reproduced: the collection first runs a day after a node's start.

**Cause.** That collection deletes the local ledgers whose ensembles lack the bookie, unless auto-recovery holds their lock. `PlacementRepair` takes no lock,
and changes the ensemble only after the copy. The metadata could then name a bookie without the entries. If the audit had already recorded that copy as complete, only a restart would have found it missing.

**Fix.** The collection of over-replicated ledgers is off. That of deleted ledgers is unchanged.

**Cost.** A copy that has moved to another node occupies its former disk until the ledger is deleted, instead of for at most a day.

**Test.** `BookKeeperConfigurationsTest.bookieNeverCollectsALedgerWhoseEnsemblesLackIt` checks only the setting.
