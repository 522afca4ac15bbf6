# A removed action failed the other events of an open batch (the remainder of C12)

**Found by** the clients tester, a model, whose first case [was fixed](event-sender-outdated-actions.md) earlier.

**Cause.** `EventSender` checked an action only when its event was added, and ingest refuses a batch whole.

**Fix.** It checks again when it sends the batch. The events whose action is gone go in a request of their own, which alone fails.

**Open.** A batch that is sent before the client learns of the removal still fails whole. An earlier attempt may have been saved, so a part with a new identity could train twice.
Ingest would have to recognize a retry before it validates the actions.

**Tests.** `EventSenderTest.removedActionFailsOnlyItsEventsOfAnOpenBatch`. `actionThatIsRemovedBeforeTheClientLearnsItFailsOnlyItsEvents` is expected to fail.
