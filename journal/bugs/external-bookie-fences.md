# On external bookies, a paused writer still needs ZooKeeper (H6, open)

- **Found by** the history tester, a model, on the bundled storage nodes.
- **Symptom:** A log whose writer pauses for 1 s while the coordinators have no quorum acknowledges nothing until the quorum returns.
- **Cause:** BookKeeper can forget a fence in a restart, so after a pause the writer asks ZooKeeper whether its ledger is still open.
- **State:** The bundled storage nodes keep their fences, so their writers skip that check. Tuvalu cannot change external bookies, and skipping the check on them could acknowledge an entry that a recovery has excluded.
- **Test:** `LogSafetyTest.needsNoMetadataAfterPauseOnExternalBookies` is expected to fail.
- **Option, not built:** Skip the check while every connection to the ensemble has stayed open, which excludes a restart. A bookie also forgets a fence when it collects a copy that auto-recovery has moved away, which a writer cannot see.
