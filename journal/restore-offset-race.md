# A batch just before a restore set the offsets was trained twice

- **Found by** the clients tester, a model, by reading. A simulation showed that such a batch is accepted.
- **Symptom:** A batch that arrived after `restore` had listed the offsets, and before it set them, trained the restored rows. The rewind made it train them again, and the command succeeded.
- **Cause:** The comparison and the update are two calls.
- **Fix:** The restore holds the sources around both, as a snapshot does.
- **Cost and limits:** Consumers wait for those calls. The race remains if the hold fails: after a pause of the command of 20 s between the two calls, or with an ingest node of release 0.2.0.
- **Test:** `RestoredSourcesTest.noSourceAdvancesBetweenTheComparisonOfItsOffsetAndTheRewind`. The test of records that are read immediately after the rewind sends them at the hold's release, which is the first moment at which they are accepted.
