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
- **Limits:** Samples miss an input that repeats only a small part of another. Without timestamps they also miss one of under eight rows, and changes to most groups of 16 rows unless every sampled single row remains. Two different inputs that start at the same moment can miss each other.
- **Cost:** About 150 bytes per replay, a binary search per row, and one further pass per candidate. A file that has grown since its replay now needs a new `--replay-id`, or only its new rows.
- **Tests:** `FileReplayerTest.repetitionAfterAnInsertedFeatureTrainsNothingAgain`, `recognizesEqualNanosecondsInAnotherNotation` and `interruptedReplayTrainsNothingAgainAfterAnUnsentRowHasChanged`, each with and without the state.

## Inputs that had every saved event

A later model tester had 1,800 of 1,800 users trained twice: a file without timestamps, whose invalid tenth had been skipped and then corrected, matched no group of 16 rows. Nor did the same rows in another order with one more.
A grown file was missed too after a restore had added a feature, because the input was hashed with an older replay's features only if their lengths were equal. It now always is, which costs one pass per older set of features.

Without timestamps, the state also has up to 16 single rows that occur once, taken from the 64 lowest hashes (256 bytes). An input that has each of them exactly once is refused.
Mere presence would refuse unrelated files over few IDs, which contain every possible row. A random file has a given row exactly once with a probability of at most 1/e, so 16 rows agree by chance once in nine million pairs.
Tests: `refusesAnInputWithoutTimestampsThatHasEverySavedRowAmongOthers`, `trainsUnrelatedInputsWithoutTimestampsThatShareManyRows` and `refusesAGrownInputAfterAFeatureWasAdded`.
