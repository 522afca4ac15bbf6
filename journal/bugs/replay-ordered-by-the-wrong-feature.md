# A replay kept the order of the wrong feature

- **Found by** a tester, a model: with `model.features = [tab, user, ...]`, 120 of 300 users whose last three events were skips had no demotion.
- **Cause:** `replay` divided the events among its sources by the first request-side feature. The reaction to skips uses the first responsive one, which the topology did not name.
- **Fix:** The topology marks responsive features, and a new replay uses that user. The sources' names do not depend on it, so a finished replay stays a duplicate. An unfinished one continues with
  the feature whose checksum its sources have. If `tuvalu sources --set` has removed all checksums and left different offsets, and the two choices differ, the command refuses.
- **Cost:** One more pass over the input per feature that is tried, only if the stored checksum differs.
- **Tests:** `FileReplayerTest.sendsEachUserOfTheResponsiveFeatureThroughOneSource`, `resumesWithTheStripesOfItsStart` and `refusesDifferentOffsetsWhoseStripesAreUnknown`.
