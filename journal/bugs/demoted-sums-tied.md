# Demoted weighted sums had equal scores

**Found by** a model tester. With the manual's `objective_weights`, 200 candidates of a demoted category had fewer distinct scores than predictions.

**Cause.** Each depth subtracted twice the range of all sums, so a score had only the digits of that range.

**Fix.** From cluster version 2, each depth has its own range of the negative floats below every sum. A sum is scaled into it by a power of two, which keeps its digits.
With four depths and factors up to 1,000, that holds down to 2^-27 of the largest sum, or 2^-12 with weights of both signs.

**What remains.** No fix can cover every case. A score depends on no other candidate, and 32 depths of 12 octaves each exceed the 254 octaves of negative floats.
Moving tied scores apart within a response would end all ties, but also that independence, so it was not built. The factor `max_value` can also round two adjacent demoted probabilities to one score.

**Cost.** One scaling per demoted candidate; not measured. Demoted sums can now be as low as -3e38.

**Tests.** `RankerTest.demotedScoresAloneKeepTheOrderOfThePredictions` and `SumDemoterTest`, in which the case of 32 depths is expected to fail.
