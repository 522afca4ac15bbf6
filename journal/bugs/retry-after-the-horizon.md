# A write that was repeated after the retry horizon took effect twice (K22)

**Found by** reading, and shown by the clients tester, a model, for a batch, a deletion and a replay.

**Cause.** Fingerprints expire, and no client knew when.

**Fix.** The topology has the horizon. `TuvaluClient`, and so every command, starts no attempt later than that after the first, by the monotonic or the wall clock. It
also refuses a failed request object that its caller resends too late. `replay` records its progress in a local file: after the horizon it skips the acknowledged batches, and
fails if others were sent without a response.

**Not fixed.** Another client's late repetition equals a new request in every byte, so only unbounded memory could detect it. Such a client can set [a deadline](request-delayed-by-a-proxy.md), or use a `source`, which has no
horizon. A replay that is repeated on another machine has no progress file, and a changed input is a new replay.

**Cost.** A replay of an unchanged input needs a new `--replay-id` to train again, also after the horizon. Each replay leaves a file of 40 bytes.

**Tests.** `TuvaluClientTest.doesNotRepeatAWriteAfterASuspensionBeyondTheRetryHorizon` and `FileReplayerTest`.
`LateRetryTest.logsARetryAfterTheHorizonOnce` shows the remainder, and is expected to fail.
