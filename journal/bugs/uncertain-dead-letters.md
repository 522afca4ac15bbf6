# `consume` guessed about dead letters, and exited with 0

- **Found by** model testers and reviews. Three cases had expected-failure tests; the others were found while fixing those.
- **Cause:** The reader had two verdicts, and no third for a dead letter whose stored history fits both.

| Case | Result | Now |
|---|---|---|
| A backfill at cluster version 1, also of a dead-letter topic, or a truncation under event times | First copies below the floor counted as copies. | Fails as `repeated`. |
| The same backfill, while later dead letters are unread | Those counted as another cluster's. | Fails as `rewound`. |
| A correction of a dead letter of 0.2.0, which has no checksum | It counted as a copy. | Trained if the index still lists the first value; otherwise fails as `repeated`. |
| A rewind, and then the removal of its source | The obsolete dead letter was trained. | Fails as `unlisted`. |
| The removal of a group's last source | Its dead letters counted as another cluster's. | Fails as `unlisted`. |
| Unread dead letters beyond the end of a truncated topic | The command failed until the source had passed them, which it could not, so newer ones waited too. | Fails as `rewound`. |

- **Fix:** `--uncertain-dead-letters CAUSE=train|skip` supplies what only the operator knows. The [design entry](../dead-letters-once.md#uncertain-dead-letters) has the options.
- **Cost:** One new option. After a removal, or a rewind at cluster version 1, the command needs it also where its guess was right. So does a late copy of a dead letter of 0.2.0 whose value is no longer listed.
  A dead letter without a run or a checksum takes a second origin in the index, which halves the listed identities. No format changes.
- **Limit:** Once a source has passed the truncated offsets again, their unread dead letters count as replaced. The error of a truncation now says to train them first.
- **Tests:** `SharedDeadLetterTopicTest`, from `backfillAtClusterVersion1KeepsEveryDeadLetter` on.
