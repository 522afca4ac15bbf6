# A restore held the sources for 20 s

- **Found by** the tester of the operator's tools, a model. After the restore of a snapshot that this release's command had taken of a 0.2.0 cluster, batches of sources got `OVERLOADED` for 18 s.
- **Cause:** Release 0.2.0 lists the command's hold as an ordinary source, so the snapshot stored it and the restore set it.
- **Fix:** A restore omits holds.
- **Cost:** None.
- **Test:** `SnapshotSourcesTest.restoreSetsNoHold`.
