# Three skips among over four other skips had no reaction

- **Found by** a developer, a model: with five other skips in between, the rank among six candidates did not fall for 42% to 72% of the users.
- **Cause:** A run lay within seven skips, because longer ones occur by chance so often that they cost too much AUC.
- **Partial fix:** A run lies within 12 skips. Beyond seven, it tolerates only positive events of its category that directly precede a skip of it, which excludes most runs of liked categories.
  The solver weights categories by their events, and the margin among other skips is 0.2 instead of 0.3, which the [dense network's terms](skips-and-the-dense-network.md) allow.
- **Cost:** With the [larger margin for successive skips](skips-among-trained-clips.md), about 0.0006 of synthetic AUC, as a mean of six seeds.
- **Test:** `SkipRunsTest.detectsARunAmongManySkipsOfOtherCategories`.
- **Failed attempts:** The bound of `SequentialEvaluatorTest` is 0.7312. With the usual tolerance of positive events, 12 and 32 skips gave 0.7303 and 0.7277; with the stricter one, 32 gave 0.7305.
- **Open:** Longer runs, and a change of owner. A row has 12 bits for skips, and a history needs over 150, besides the embedding without its temporary change. Steps and checkpoints would have to carry both; that was not built.
