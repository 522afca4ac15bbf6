# `EventSender` failed a whole batch for an action that had just been removed

**Found by** the clients tester, a model, as the remainder of [an earlier fix](event-sender-outdated-actions.md).

**Cause.** The cluster refuses a removed action up to 250 ms before the client's topology lacks it, and a batch that was sent was never divided.

**Fix.** After `INVALID_ARGUMENT`, the sender sends one request per action, if the call had no hedge and no attempt with an unknown outcome. `RetryingCall` starts no attempt after a permanent error, so that
this condition is final.

**Cost.** One more request per action of such a batch. A batch that may have been saved still fails whole, because its parts would have other fingerprints and train twice.

**Tests.** `EventSenderTest.actionThatIsRemovedBeforeTheClientLearnsItFailsOnlyItsEvents` and `refusedBatchIsNotDividedIfAnEarlierAttemptMayHaveBeenSaved`.
