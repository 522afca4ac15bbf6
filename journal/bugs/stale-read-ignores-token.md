# A read with `allow_stale` did not wait for its token

- **Found by** `ExpiryTest.outageLongerThanTheTtlExpiresNothing`, after an unrelated change had shifted the simulation's schedule. A restarted trainer answered at once, without the batch of `min_token`,
  although that batch was trained 100 ms into a wait of 5 s. The response was correctly flagged.
- **Cause:** A read waited only on copies that were fresh at its start. A lagging copy, or one that was loaded during the calls to the peers, was read as it was.
- **Fix:** Before a read uses such a copy, locally or on a peer, it waits for the rest of `max_wait_ms`.
- **Cost:** A stale response to a request with an unreflected token takes `max_wait_ms`. From 512 waiting reads on a node, it is returned at once instead. Waiting requests use the request budget: with 500 candidates and waits of 3 s, a tester, a model, got `OVERLOADED` for 54 of 800.
- **Tests:** That test, and `FreshnessGateTest.readOfALaggingCopyWaitsForItsTokenUntilMaxWait`.
