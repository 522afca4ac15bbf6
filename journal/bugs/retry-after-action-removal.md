# After the removal of an action, the retry of a saved batch was refused as invalid

**Found by** the clients tester, a model. `INVALID_ARGUMENT` says that nothing was saved, so its client sent the batch's other 99 events again, and they trained twice.

**Cause.** The actions were validated before the fingerprint was looked up.

**Fix.** The placement lists the actions that have left the settings. A batch with one of them passes validation, and goes to its leader like a `check_only` request. It is a duplicate if the leader knows it, and invalid otherwise.

**Rejected.** Looking up every batch with an unknown action would make the error for a misspelling depend on an available leader.

**Cost.** A batch with a removed action needs its leader to be refused. The placement keeps as many names as one batch can have. An earlier attempt that is still on its way to the leader is not seen.

**Test.** `RemovedActionTest`.
