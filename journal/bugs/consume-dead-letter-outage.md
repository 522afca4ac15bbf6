# An outage of the dead-letter topic ended `consume` (C11)

- **Found by** the clients tester, a model.
- **Symptom:** One invalid record arrived while the only broker of the dead-letter topic was down. The command exited after 120 s.
- **Cause:** The producer's delivery timeout was treated as permanent, and the topic was created with the brokers' default of one replica.
- **Fix:** Retriable failures are repeated without a limit. The topic gets as many replicas as the consumed one, unless the brokers refuse that.
- **Cost and limits:** The partition waits during the outage, and a dead letter may be written twice.
- **Test:** `PartitionPipelineTest.retriesADeadLetterThatExpiresDuringAnOutage`.
