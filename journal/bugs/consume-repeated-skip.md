# A running consumer applied `--skip-to` again (C10)

- **Found by** the clients tester, a model.
- **Symptom:** A consumer that had started with `--skip-to end` undid a later `sources --set`. One with `--skip-to start` trained a partition twice after its offset was removed.
- **Cause:** Every new pipeline of a partition consulted the skip position.
- **Fix:** `InitialOffsets` stores the skip in the cluster once, for all partitions, before the consumer joins its group. Nothing keeps the position afterwards.
- **Cost and limits:** One write per skipped partition, in sequence, at the start.
- **Test:** `ConsumeIT.appliesTheSkipPositionOnce`.
