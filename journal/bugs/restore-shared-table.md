# A feature with a shared table changed restored scores (O5)

**Found by** the operator tester, a model. With a further `history` feature on the `clip` table, restored probabilities differed by up to 0.28.

**Cause.** A further feature got hidden weights of 0, but its initial scales. That is neutral only while the feature has no rows, and a
shared table has them from the start.

**Fix.** The scales of its bias and of its pairs start at 0. A scale's gradient does not depend on its value, so they still learn.

**Cost.** The new feature has no effect through those scales until they have learned.

**Test.** `DenseModelsTest.aFurtherFeatureWithASharedTableChangesNoScore`.
