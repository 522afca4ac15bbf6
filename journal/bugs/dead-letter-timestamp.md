# Consuming the dead-letter topic could create deleted rows again

- **Found by** the clients tester, a model, by reading. A unit test confirmed it.
- **Symptom:** A dead letter whose ID was deleted between the original record and its copy was trained.
- **Cause:** `consume` compares a record's timestamp with the deletion's, and the copy had only the time at which it was written.
- **Fix:** The copy has the header `tuvalu.timestamp`, and `consume` uses the earlier of that and the record's timestamp. The copy's own timestamp stays new, because the broker's retention would delete an old one early. Dead letters of earlier releases lack the header.
- **Cost:** One header per dead letter.
- **Test:** `DecodedRecordsTest.dropsADeadLetterWhoseOriginalPrecedesTheDeletion`.
