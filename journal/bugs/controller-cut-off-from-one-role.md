# A controller that could not reach the ingest nodes stopped all ingest (H5)

Found by the history tester, a model. The acting controller removed both ingest nodes from the placement, although they reached every other node, and nothing replaced it.

**Cause.** A takeover needed the votes of most nodes, which one role does not have.

**Fix.** Another controller takes over if the omitted ingest nodes and trainers that vote for a takeover outnumber the members that it cannot reach itself. Each such takeover
raises the number of reachable writers, so two partly connected controllers do not alternate.

**Cost.** The nodes are first removed and then added again, so their logs are taken over once.

**Test.** `PartialFailureTest.controllerThatIsCutOffFromOneRoleIsReplaced`.
