# Rounded IDs beside exact ones, and IDs that were cast to float64 (remainders of U5 and Y5)

- **Found by** the developer of the first fixes, a model, by reading their rules. Distinct IDs shared a row without a note.
- **Cause.** One exact long ID cleared its column, and the exact value of a float64 was no evidence.
- **Fix.** `RoundingEvidence` counts the distinct IDs of each `RoundingKind` in samples of 4,096, and bounds the probability of that count by chance.
  A multiple of 4,096 is no evidence of a float64: a cast leaves at most 11 zero bits, and a Snowflake sequence number has 12.
- **Failed attempt.** To accept IDs that end in a counter, I counted the successors of rounded values. That refused `milliseconds * 1000 + counter` at 17 and 19 digits. The rule looks at the last two digits instead.
- **Cost.** Each long ID is parsed as a `BigInteger`, where the first exact ID used to end the check; I did not measure that. Exact IDs with 1 to 11 constant zero bits at their end, above 2^53, can need `--verbatim-ids`.
- **Tests.** `AmbiguousFilesTest.refusesRoundedIdsBesideAnExactOne`, `refusesEachKindOfRoundingAmongExactIds`, `refusesARoundedPartAfterManyExactIds` and `acceptsRandomSequentialAndSnowflakeIds`.
