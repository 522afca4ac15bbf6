# A batch just before a restore set the offsets was trained twice

- **Found by** the clients tester, a model, by reading. A simulation showed that such a batch is accepted.
- **Symptom:** A batch that arrived after `restore` had listed the offsets, and before it set them, trained the restored rows. The rewind made it train them again, and the command succeeded.
- **Cause:** The comparison and the update are two calls.
- **First attempt:** The restore held the sources around both, as a snapshot does. The race remained after a pause of 20 s, which ends the hold.
- **Fix:** The update names the offsets that the restore has seen, in `expected_sources`. The leader waits for the uncommitted batches of those sources, and refuses the update if one has moved. The restore then fails as incomplete. The hold stays, to make that rare.
- **Cost and limits:** Consumers wait for those calls. An ingest node of release 0.2.0 ignores the field.
- **Test:** `RestoredSourcesTest.restoreFailsIfASourceAdvancesAfterItsHoldHasExpired`, `ConditionalRequestTest` and `RestoredSourcesTest.noSourceAdvancesBetweenTheComparisonOfItsOffsetAndTheRewind`. The test of records that are read immediately after the rewind sends them at the hold's release, which is the first moment at which they are accepted.
