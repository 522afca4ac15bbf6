# Three skips of a category

This is the design of release 0.2.0. [Views between skips](bugs/skips-among-views.md) and [few candidates](bugs/skips-among-few-candidates.md) have the later changes.

The demo sometimes left cooking first. With its traffic and a feed of six categories, three skips left the favorite first for
40 to 50% of the users. A skip moves the user's embedding along the category's, so similar categories fall too, and a skip of a
disliked category has almost no gradient.

The options were compared on seeds 1 to 4 of `SkipTrials`, two at a time, with 80 users of 3,000 events per rank. The counts are
trials in which the rank did not fall. "Lists" has eight features and three objectives. "Six" is the feed of six categories, for
400 users. The synthetic AUC is that of 1M events on 20,000 rows, with 64 and with 3 categories.

| Version | Rank 0 | Rank 62 | Lists, 0 | Lists, 62 | Six | KuaiRand | AUC, 64 | AUC, 3 |
|---|---|---|---|---|---|---|---|---|
| Gradients only | 16 | 72 | 41 | 70 | 181 | 0.6982 | 0.7742 | 0.8008 |
| `initial_norm` 3, `embedding_decay` 0.001, `memory_events` 64 | 5 | 71 | 35 | 78 | 76 | 0.6936 | 0.7573 | 0.7928 |
| A run lowers the logit by 1 plus the prediction, along the gradient | 0 | 23 | 4 | 42 | 0 | 0.6976 | 0.7712 | 0.7890 |
| The same, whitened by the worker's covariance of categories | 0 | 19 | 2 | 40 | 0 | 0.6975 | 0.7717 | 0.7889 |
| Whitened, by 1, and orthogonal to the user's embedding | 0 | 20 | 5 | 24 | 5 | 0.6977 | 0.7705 | 0.7934 |
| The owner takes one step, past the mean and the next category | 0 | 14 | 2 | 37 | 0 | 0.6980 | 0.7736 | 0.7970 |
| A step of at most 1.5, then one pass of pairwise updates | 0 | 6 | 0 | 16 | 0 | 0.6979 | 0.7725 | 0.7973 |
| **The same with three passes** | 0 | 6 | 0 | 10 | 0 | 0.6976 | 0.7726 | 0.7973 |
| One pass with a margin of 0.8 instead of 0.4 | 0 | 2 | 0 | 8 | 0 | 0.6972 | 0.7690 | 0.7948 |

The final version passes the first category that is 0.2 lower instead of 0.4, for 0.6981 on KuaiRand and 0.7730.

**A linear reaction is too expensive.** Larger steps add noise at every event, and that noise widens the gaps that three skips
must close. Runs are rare by chance, so a large reaction to them costs little. Reserving dimensions for a quickly decaying memory
was not built, because it would erase those values in stored and imported embeddings. A row per user and category would multiply
the rows.

**The owner computes the change.** A worker does not know which skip completes a run, so the first versions computed a direction
for every skip, and could afford no ranking. Their fixed decrease also pushed disliked categories ever lower. The owner works only
at a run, from the categories' rounded embeddings that arrive with the events. That costs 16 bytes per event in a push.

**Similar categories.** When a favorite falls by 2.3, the next category falls by 0.90 along the gradient, by 0.59 after six
projections, and by 0.60 after twelve. With three objectives the first one uses few dimensions, and the ratio stays near one half.
Tripling `embedding_decay` did not change that.

**Frequent runs.** Without the limit on recent runs, the AUC with 3 categories fell from 0.7970 to 0.7928. Letting a positive event
of another category not end a run lowered the AUC with 8 categories by 0.004.

**A wrong guess.** The limit on recent runs was expected to protect every feed. On the parity of three IDs, with four users of 25
events a step each, the AUC fell from 0.86 to 0.50: their gradients are damped about 50 times, and the runs were not. Runs are now
ignored in a step with more than three delayed events of the user, which gives 0.82 to 0.88 from 1 to 100 events a step.

**The state.** A row has no spare bits. The user's two evidence values gave up 6 of their 11 mantissa bits, with stochastic
rounding. In a row that an earlier release stored, those bits are arbitrary, so it starts with up to 7 recent runs, and may need
192 events until a run has an effect. A marker bit would have had to come from the evidence's exponent.
