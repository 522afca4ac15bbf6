# One lost response from S3 failed a snapshot

- **Found by** a tester, which is a model. A connection broke after a conditional write was stored, and the command failed with `Another process has written`.
- **Cause:** The SDK's retry met the object of its own first attempt, and every status 412 counted as another writer.
- **Fix:** Each object has a random ID in its metadata. After a failed write the command reads that ID, and continues if it is its own.
  A commit also aborts the upload that a repeated creation has left, and nothing is read after it.
- **Cost:** One listing of uploads per snapshot, and one request per failed write.
- **Tests:** `S3UploadTest.finishesAfterTheResponseToItsWriteIsLost` and `failsIfAnotherUploadHasWrittenTheObject`.
