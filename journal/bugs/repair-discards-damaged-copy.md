# A repair's read of a corrupt page ended the whole copy

- **Found by** a tester of the fixes, a model. The stored shard was lost, and each of two trainers had one corrupt page, in different segments. The first `recover --accept-loss` failed, and the second stored 0 of 150,000 rows.
- **Cause:** The read marked the copy as damaged, and an owner discarded a damaged copy before it knew that it could load another. The command also requested many segments at once, so one corrupt segment failed the intact ones before it.
- **Fix:** The owner discards the copy only after it has sealed the log, which fails while the log is lost or locked. After a failed request, the command requests one segment.
- **Limit:** If only the checkpoint is lost and no repair is running, the log can be sealed, and an owner still discards a damaged copy.
- **Cost:** None.
- **Tests:** `DormantRowsTest.ownerKeepsADamagedCopyWhileItsLogIsUnrecoverable` and `TrainerCopyTest.fetchesOneSegmentIfEveryTrainerHasACorruptOneInTheRange`.
