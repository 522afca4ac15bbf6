# A restore kept dormant rows that its snapshot lacked (O2, R2)

The operator tester and the review tester, both models, paused a trainer for 2.2 s during restores. The command succeeded, and thousands of later rows
remained.

**Cause.** `DormantLoader` advanced its cursor over the replaced range when it started the scans. After a failed read the owner prepared the step
again, and the second attempt skipped those segments.

**Fix.** A load only records how far it has read. The cursor advances after the step is encoded, and only if that step drops every row that was found.

**Cost.** None.

**Test.** `TieredTableTest.repeatsTheScanOfAReplacedRangeWhoseStepWasNotBuilt`.
