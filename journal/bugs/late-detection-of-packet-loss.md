# Packet loss is sometimes detected after more than 3 s (K53 and K69, open)

- **Found by** a developer, a model, in 3 of 400 seeds. `FailureDetectorTest` runs only ten.
- **Cause.** The detector waits for five losses, and at 2% they can take longer. No threshold bounds that time, because a node can lose no probe in 3 s.
- **Failed attempts.** [Lower thresholds](../failure-detector.md#the-number-of-losses) mark healthy nodes after a pause.
- **Cost.** The lossy node keeps its work for up to about 1 s longer.
- **Test.** `FailureDetectorTest.packetLossIsDetectedWithin3SecondsInEverySeed` is expected to fail.
