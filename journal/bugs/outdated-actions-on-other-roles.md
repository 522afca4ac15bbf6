# Trainers and replicas published outdated actions (L1, Q1, Q2)

**Found by** the clients tester and the operator tester, both models. After a rolling restart of the ingest nodes with a new action, `consume` treated most of its records as
invalid, `replay` refused valid files, and a snapshot carried the old labels into a new cluster.

**Cause.** A node took only its own role's shared settings from the cluster, but every role puts the actions into its topology, and trainers into snapshots.

**Fix.** Every role takes the actions and the retry horizon from the cluster. Still only the ingest nodes must agree on them.

**Cost.** A trainer or replica ignores its own values of those settings.

**Test.** `SettingsAgreementTest.everyRolePublishesTheActionsAndTheHorizonOfTheIngestNodes`.
