# Two concurrent replays of one input trained events twice

**Found by** a reviewing model, and shown on real processes: one with `--event-rate` reached its last batch over a horizon after a faster one had saved it. 500 of 3,000 events trained twice, with status 0.

**Cause.** Each process read the progress file once, and then overwrote the other's progress.

**Fix.** A replay locks that file. A second one prints a note and waits.

**Cost.** A paused replay blocks its repetitions until it ends. Replays with different state directories do not see each other.

**Test.** `ReplayIT.waitsForAnotherReplayOfTheSameInput`.
