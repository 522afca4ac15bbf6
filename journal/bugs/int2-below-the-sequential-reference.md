# The default encoding fell 0.006 below the sequential reference

The test suite found this cost of [the stronger reaction to skips](skips-among-views.md): over 150,000 synthetic events, the AUC with the default `int2` was 0.7301, against 0.7362.
The bound is 0.005, and the other encodings keep it.

**Cause.** The reference omits runs, and the synthetic users' tastes never change, so a run only adds noise. Without runs, `int2` keeps the bound.

**Failed attempt.** Not repeating the change at a fourth skip gave 0.7305.

**Fix.** The move to the last rank is [temporary](skips-among-other-skips.md), and a user's update corrects the rounding of her earlier ones. The AUC is 0.7316, although
runs are about ten times as frequent. That is only 0.0004 inside the bound, and any change of training moves it by about 0.0003.

**Test.** `SequentialEvaluatorTest.steppedTrainingWithInt2StaysCloseToTheSequentialReference`, with its bound, seed and workload unchanged.
