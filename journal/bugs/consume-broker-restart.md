# A restart of a Kafka 2.8 broker ended `consume` (C7)

- **Found by** the clients tester, a model.
- **Symptom:** In 5 of 6 restarts, consumers exited with "The topic does not exist".
- **Cause:** One response that lacked the topic was fatal, although Kafka defines that error as retriable. A starting broker presumably responds before it has the metadata.
- **Fix:** `KafkaCalls` repeats every retriable call of a running consumer, including the lookups of offsets that timed out after 60 s. An absent topic is fatal after 120 consecutive responses, and another topic ID at once.
- **Cost and limits:** A consumer of a deleted topic fails about a minute later.
- **Test:** `ConsumedTopicTest`.
