# A failed deletion recorded its IDs and kept their rows (K19)

**Found by** reading, and shown by the clients tester, a model. After a kill of an ingest node, a restore omitted four live rows as deleted.

**Cause.** A deletion is an announcement, which records the IDs, and a later entry, which deletes the rows. The call could fail between them.

**Fix.** Both go to one partition, whose state lists the announcements without a deletion. After 500 ms its leader, or any successor, logs the missing entries.
A failed call therefore takes effect wholly or not at all.

**Rejected.** Deleting in the announcement too would delete twice. A fence without a record would have to block consumers through takeovers.

**Cost.** Fingerprint checkpoints have format version 4. A partition with 8 MiB of unfinished deletions refuses further ones. Announcements of earlier releases are not completed.

**Test.** `DeletionCompleterTest`.
