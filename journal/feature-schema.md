# The stored schema and the new inputs

These choices follow from the formats and the guarantees. Only the speed was measured.

| Question | Choice | Rejected |
|---|---|---|
| A feature's ID | Assigned at creation and stored with its definition. A node whose configuration differs is refused, and a snapshot is restored by name. | Adopting the stored order at run time: a node builds its tables and its server before it reaches a coordinator. |
| String IDs | 64 bits of SHA-256, so rows stay as small as those of integers, and every language can compute a key | A dictionary, which needs a lookup on the scoring path and memory per row. MurmurHash3, with which a user could choose a name that shares another's row. |
| Pooling | The mean. The sum of up to 512 fixed-point weights is exact in a float, so order cannot change a score. | The sum, whose logit grows with the list |
| Fingerprints | A section per new field, absent at its default, so earlier batches keep their identity | Hashing the stored form, which would not tell two actions with one label apart |
| An action under several objectives | It trains the first, whose prediction is `scores` | Matching names, which cannot tell whether a `like` also finished |

## Speed

The first general version trained the default schema 16% slower: 613,000 against 730,000 events per CPU second in the fourth
round of `TrainingBenchmark`, as medians of three alternating runs on an otherwise idle machine. Scoring was unchanged. The
scales' gradients and the loops over objectives had added work to every event. Three changes followed, and were measured only
together:

- A large batch trains the dense layers and scales on one block of up to eight. The log loss rose by 0.0001 at one of four.
- The loop over objectives moved outside the loop over rows.
- The four values after a pushed embedding are converted by a loop of constant length.

Over the last five of eight rounds in three alternating runs, with 20,000 events a step, training then did 686,000 (562,000 to
735,000) events per CPU second, against 696,000 (629,000 to 733,000) before the schema was generalized. The first two rounds after
compilation are still about 5% slower. Scoring 200 candidates took 24.0 us against 25.2.
[Performance per core](performance-per-core.md#lists-and-objectives) has the cost of lists and objectives.
