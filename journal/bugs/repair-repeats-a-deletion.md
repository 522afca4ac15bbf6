# After `recover`, an acknowledged deletion ran again (W1)

**Found by** the second ingest tester, a model. Storage disks returned from copies that were made during deletions, and 3 of 16 users who had come back lost their rows.

**Cause.** The announcement survived and the deletion's entry did not, so the leader completed a deletion that the shards had already applied.

**Fix.** The entry that replaces the last lost and trained one withdraws every announcement that is unfinished there. A withdrawal has its own fingerprint, so a client's
retry of a failed deletion is still logged.

**Cost.** A deletion that really was unfinished is not completed either, because the repair cannot distinguish the two. The report already says to repeat the recent deletions in that case.

**Test.** `FingerprintEditorTest.removalWithdrawsAnAnnouncementWhoseDeletionIsLost`.
