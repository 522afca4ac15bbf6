# A repeated `replay` trained twice if its files were in another order

**Found by** a tester, a model, as a lead, and shown on real processes: `replay a.csv b.csv` and then `replay b.csv a.csv` gave every user two events, with status 0.

**Cause.** Events with equal or no timestamps keep their input order, and batch IDs derive from a hash of the ordered events.

**Fix.** `ReplayOrder` records the first run's order beside the progress, under a hash of the files' bytes and partition values. A repetition reads the files in that order, and says so. Of two first runs in different orders, one fails.

**Rejected.** A canonical order of the files would change the batch IDs of earlier replays, and override the only time order that files without timestamps have. A hash that ignores the order
would not help, because a fingerprint also covers the batch's events.

**Cost and limits.** One more state file for an input of several files. Without it, as on another machine or for files with other bytes, the order must be unchanged.

**Test.** `ReplayOrderTest`.
