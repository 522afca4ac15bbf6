# After `recover`, `consume` passed records that Kafka still had

- **Found by** a model that listed the known limits. On real processes, the ledger with offsets 200 to 399 of a partition was deleted before any shard had trained it, and a later batch survived. `consume --stop-at end` then exited with 0.
- **Cause:** A repair stored [gaps](../replay-as-sources.md#gaps-after-a-repair) only for replays. For Kafka, only its report named them.
- **Fix:** It stores them for Kafka's sources too. `consume` fails while its group has one, and prints the commands that train those records or accept their loss.
- **Second find:** A model tester lost the second of two gaps, which had failed the backfill of the first with a misleading error. The command now names the lowest gap, and ignores those that its `--stop-at` offsets do not reach (`LostRangesTest`).
- **Not built:** Reading the gap automatically. Its invalid records may have dead letters that match the parent's spans, and would be trained twice once their action exists. The printed backfill replaces those spans.
- **Cost:** After such a repair the group trains nothing until an operator has decided. No format changes. A `consume` of 0.2.0 ignores the gap.
- **Tests:** `ConsumeRecoveryIT`, `PollLoopTest.failsForAGapThatARepairHasStored` and `SourceGapsTest.storesTheGapOfAKafkaPartition`.
