# A deleted ID in a list with `max_ids = 1` dropped its record (C5)

- **Found by** the clients tester, a model.
- **Symptom:** 100 records that named a deleted clip in such a list were all dropped.
- **Cause:** `DeletionFilter` took a feature for a list only if it could have several IDs.
- **Fix:** It asks `Feature.isList`.
- **Cost and limits:** None.
- **Test:** `DecodedRecordsTest.keepsTheEventOfADeletedIdInAListOfOne`.
