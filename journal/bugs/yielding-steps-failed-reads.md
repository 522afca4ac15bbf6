# Steps that yielded to scoring made reads fail

A model's review of [that change](../scoring-priority.md) found both cases in the simulation, before any release had them. Overloaded holders deferred the steps that their scorers needed, and 723 of 1,000 requests failed.
An overloaded replica whose version floor a peer had raised never reached it again, and kept reading from peers.

A copy's steps now do not yield for 2 s after a read has needed a later version. The tests are `ScoringPriorityTest.overloadedHoldersDeferNoStepThatAScorerNeeds` and `.overloadedReplicaReturnsFromItsPeersToItsOwnCopies`.

The same review found that a call's upload counted as its wait, so one slow caller made an idle replica look overloaded. Only the time in which the thread is busy now counts (`ScoringSchedulerTest.countsNoWaitForAnUploadWhileTheThreadIsIdle`).
