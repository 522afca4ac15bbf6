# A restore of the coordinators during a rolling change brought back a TTL that no node had

**Found by** a tester of the recent fixes, a model. The backup had a TTL of 20 s, and the trainers had 1 h and 2 h. All 400 rows expired within 15 s of the repair.

**Cause.** While the live nodes disagreed, the backup's value stayed in effect.

**Fix.** After a rollback, each TTL, `ingest.retry_horizon` and `table.max_rows` take the highest of the backup's and the live nodes' values.

**Cost.** One node's higher value can take effect early, which discards nothing. Other keys keep the backup's value until the live nodes agree, and the verdict names them.

**Test.** `SettingsAgreementTest.rollbackDuringARollingChangeKeepsTheHighestRetention`.
