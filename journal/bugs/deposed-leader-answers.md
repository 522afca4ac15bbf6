# A deposed ingest leader answered from its outdated state

- **Found by** the core tester, a model. After a partition or a pause of 1.3 s, `check_only` reported acknowledged batches as unsaved, and `UpdateSources` refused a correct `expected_sources`. 8 of 48 answers were wrong.
- **Cause:** `PartitionLeader` proved its leadership before it reported a duplicate, but not before it reported an absence or another offset.
- **Fix:** Those responses, and a list of exclusions, wait for the commit of a later append. A deletion's fence does not, because it only makes the sender read the deletions again.
- **Cost:** One append of latency for each such call; concurrent calls share it.
- **Tests:** The two cases of `ConditionalRequestTest` with a deposed leader.
