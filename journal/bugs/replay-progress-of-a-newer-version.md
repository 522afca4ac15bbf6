# A replay overwrote a progress file of a newer format

- **Found by** the clients tester, a model, from the code.
- **Cause:** A file of an unknown version counted as empty. After a downgrade, a repetition beyond the retry horizon would train its events again.
- **Fix:** The command fails before it sends a batch.
- **Cost:** None.
- **Test:** `FileReplayerTest.refusesAProgressFileOfANewerVersion`.
