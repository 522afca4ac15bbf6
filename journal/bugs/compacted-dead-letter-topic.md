# The dead-letter topic inherited a default of `cleanup.policy=compact`

- **Found by** the clients tester, a model, by reading. A real broker confirmed it.
- **Symptom:** An invalid record without a key ended `consume`, because its dead letter was refused.
- **Cause:** The topic was created with the brokers' default policy.
- **Fix:** It is created with `cleanup.policy=delete`. An existing topic is not changed.
- **Cost:** Dead letters expire after the brokers' default retention.
- **Test:** `TopicAdminTest.createsTheDeadLetterTopicWithoutCompaction`.
