# A restore of the coordinators brought back an old TTL if every node had restarted

**Found by** a developer, a model, from the code, and reproduced on real processes. After the backup, a TTL rose from 15 s to 30 days and a trainer left. All nodes restarted
for the restore. After the repair, new rows expired within 22 s.

**Cause.** Only a running node's placement version revealed a rollback to the controller, and the [earlier fix](old-settings-after-rollback.md) covered only the nodes of the first plan.

**Fix.** `recover` reports the rollback to the controllers. The superseding plan lists its members as having unknown settings, and they do not count until they report.

**Cost.** One more call between nodes and one more field of the placement. While such a member is missing, no TTL, retry horizon or row limit falls.

**Tests.** `ControllerTest.reportedRollbackSupersedesThePlanOnceAlthoughNoNodeKnowsALaterVersion`, `SettingsAgreementTest.rollbackKeepsTheLongerTtlForTrainersThatStartAfterIt`.
