# A restore of the coordinators brought back an old TTL

**Found by** the core tester, a model, from the code, and shown in the simulation. After the backup, the TTL was lengthened and a trainer removed. Once the backup was restored, rows expired by the old TTL.

**Cause.** The removed trainer was missing again, and counted with the backup's value, so the running trainers' value never took effect.

**Fix.** The first plan after a rollback agrees on the shared settings among the live nodes only.

**Cost.** If all live nodes of a role are misconfigured alike at that moment, their value takes effect. [Nodes that start later](old-settings-after-rollback-and-restart.md) needed a further fix.

**Test.** `SettingsAgreementTest.rollbackOfThePlacementRestoresNoTtlThatOnlyARemovedTrainerHad`.
