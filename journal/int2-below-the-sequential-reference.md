# The default encoding fell 0.006 below the sequential reference

The test suite found this cost of [the stronger reaction to skips](skips-among-views.md): over 150,000 synthetic events, the AUC with the default `int2` is 0.7301, against 0.7362.
The bound is 0.005, and the other encodings keep it.

**Cause.** The reference omits runs, and the synthetic users' tastes never change, so a run only adds noise. Without runs, `int2` keeps the bound.

**Open.** The earlier reaction left ranks unchanged for up to 82% of the users, which is worse, so the fix stays. No variant was tried for this bound.
Not repeating the change at a fourth skip may suffice.

**Test.** `SequentialEvaluatorTest.steppedTrainingWithInt2StaysCloseToTheSequentialReference`, which is expected to fail.
