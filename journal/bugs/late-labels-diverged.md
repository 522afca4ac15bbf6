# Late labels raised predictions to 1

**Found by** a model that tested as a ranking engineer. After the labels of 20,000 events had been held back, every `long_view` prediction was 1 and watch time was ten times too high.
With timely late likes, a viral clip with a like rate of 5% was predicted at 1.

**Cause.** A late label had a constant gradient. Only the zeros of current swipes opposed it, so without them the loss had no minimum. Separately, the scales learned held-back
labels as zeros, because their estimate of the late share trailed by 32 steps. That was half of the AUC that regular bursts cost.

**Fix.** A late label that recent swipes do not account for is trained toward its row's counted rate, and the scales use the late share of the latest swipes.
[The design](../late-label-limit.md) has the measurements, and what remains.

**Cost.** A batch with late events also pulls the event counts of its rows. No format changed.

**Tests.** `LateLabelLimitTest`.
