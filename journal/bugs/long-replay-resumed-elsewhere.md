# A long `replay` that was resumed without its progress file trained its beginning twice

**Found by** the clients tester, a model. A replay ran for longer than the retry horizon, was killed, and ran again at once with an empty state directory. 89,000 of 240,000 events were trained twice.

**Cause.** The [lookup](replay-after-another-machines.md) skipped only the known batches, and so sent those whose fingerprints had expired.

**Fix.** A known batch proves that all batches up to the 64th before it were acknowledged, so those are skipped. Skipped batches now count toward that window; no test shows that part.
The command sends nothing if a later absent batch may have expired.

**Cost.** Without the progress file, a repetition after `recover` does not send lost batches before that window. It also fails if the other replay saved some of its first window, but not its first batch.

**Limits.** The lookup samples every 64th batch, so it can miss a replay with fewer unexpired ones. It does not wait for fingerprints that expire unevenly.

**Tests.** `FileReplayerTest.skipsTheExpiredBeginningOfAReplayWithoutAProgressFile` and `refusesAnUnrecordedBatchThatIsEitherExpiredOrUnsaved`.
