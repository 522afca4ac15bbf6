# A repeated `replay` trained everything again

- **Found by** testers, which are models. Every event counted twice after a restore into a cluster with an inserted feature, with nanosecond timestamps in another notation, and after one row of an interrupted input had changed.
- **Cause:** The name of a replay's sources hashes all features of all rows, with timestamps that were rounded in the file's unit. Any other name counted as new events.
- **Fix:** The names are unchanged, so stored replays resume. `IdentitySelector` also hashes the input with the features that a stored replay of the same length had, and in each unit if it has nanoseconds.
  A new replay stores its features, its replay ID and eight sampled rows in the state of its first source. An input that has half of the samples that another replay has sent is refused.
  A replay of 0.2.0 has no such state. Up to 16 subsets of features are tried for it, and if it is unfinished or has more subsets, another input of its length is refused.

| Option, compared by reasoning | Verdict |
|---|---|
| A new hash, without empty features and with exact times | It misses an inserted feature whose column the file had, and the released command would not recognize the new names. |
| Refuse any input beside an unfinished replay of the same length | It refuses equal chunks that are replayed in parallel, and misses a removed row. Kept only for replays without a state. |
| Samples of single rows | Distinct files without timestamps share rows. Their samples therefore cover 16 consecutive rows. |
| Continue a changed input at the stored offset | Nothing proves that the rows before that offset are unchanged. |

- **Upgrade:** On a cluster of 0.2.0, each release's command resumed a replay that the other had started.
- **Limits:** Samples miss an input that repeats only a small part of another, one without timestamps of under 16 rows, and a change of both rows and features. Two different inputs that start at the same moment can miss each other.
- **Cost:** About 150 bytes per replay, a binary search per row, and one further pass per candidate. A file that has grown since its replay now needs a new `--replay-id`, or only its new rows.
- **Tests:** `FileReplayerTest.repetitionAfterAnInsertedFeatureTrainsNothingAgain`, `recognizesEqualNanosecondsInAnotherNotation` and `interruptedReplayTrainsNothingAgainAfterAnUnsentRowHasChanged`, each with and without the state.
