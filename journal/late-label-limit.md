# A limit for late labels

A late label's gradient is constant. Current zeros oppose it in steady traffic. After a burst, or for a clip that is no longer shown, nothing did, and [predictions rose to 1](bugs/late-labels-diverged.md).
Positive labels alone say nothing about a rate, so any remedy needs the number of their swipes. A row has it as its committed event count, which a worker could already pull.

## The rule

Each worker keeps statistics for all events, and for up to 4,096 rows per objective that have late labels.

1. A swipe earns a credit of 1.5 times its prediction. A late label within the credit is trained as before.
2. Beyond it, the event's row with the fewest events compares its recent late events' predictions with its counted rate: its swipes' mean prediction, plus the unpredicted labels over its event count.
3. From a ratio of 1.5, the label's error is multiplied by `1 - ratio^2`, at least -1. That loss has its minimum at the counted rate.
4. After an outage the rows' mean predictions are too low, so the rate of all events replaces theirs.

A surplus that lasts for 30,000 batches with swipes counts as a real change. No test reaches that. The other constants were chosen on KuaiRand, and the limit of -1 also on the synthetic events.

## Results

These are single runs of the real model in one process, with the manual's eight features. A figure is the mean prediction over the rate. The synthetic events have strong interactions, and were first run after the design was fixed.

| Case | Before | KuaiRand | Synthetic |
|---|---|---|---|
| Viral clip with 30,000 impressions and 5% likes, 2,000 events a step | 20 | 1.49 | 1.61 |
| 20 events a step | 20 | 1.34 | **2.44** |
| Four workers | 12 | 0.99 | 1.14 |
| A new worker before the likes | 20 | 1.06 | 1.60 |
| The clip's rate is 0.5%, below the mean | 15 | **4.2** | **6.7** |
| Burst after 20,000 events: watch time, `long_view`, like | 3.5, 3.1, 53 | 0.93, 0.87, 0.73 | 1.13, 0.98, 0.87 |
| 20 events a step | 0.02, 3.1, 55 | 0.96, 1.00, 0.96 | 1.03, 1.03, 0.86 |
| Four workers | 1.4, 3.1, 4.8 | 0.91, 0.82, 0.85 | 1.04, 0.77, 1.29 |
| Four workers, with swipes in the burst | 1.0, 2.9, 2.9 | 1.02, 1.00, 1.19 | 1.01, 1.10, **2.11** |
| A new worker before the burst | 2.4, 3.1, 53 | 1.02, **0.25, 0.30** | 1.04, **0.22, 0.34** |
| Only watch time is late | 13, 2.3, 2.7 | 0.84, 1.05, 1.19 | 0.98, **1.38, 1.29** |
| AUC with a late batch after every four; 0.722 without late labels | 0.688 | **0.708** | |
| AUC with 78% of the labels 300 events late; 0.727 without | 0.726 | 0.726 | |

The limit has a cost when late labels begin after 60,000 events of zeros: likes then had 0.81 of their rate and an AUC of 0.79, against 1.29 and 0.81 without it.
Other clips have 0.5 to 0.95 of their like rate in the viral cases, which begin in that way.

## A rising rate

A model tester raised a clip's like rate from 2% to 20% after 40,000 impressions. The counted rate is a lifetime mean, so it [held the prediction down](bugs/rising-rate-with-late-labels.md).

| Option | Assessment |
|---|---|
| A counted rate that decays with the row's impressions | Not built. A viral clip's likes follow all of its impressions, so they would be divided by the few that have not decayed. |
| The lowest rate among four intervals of a fixed length | Not built. The likes of a million impressions can arrive during a few thousand further ones, which then look like a rate of 1. |
| **The lowest rate among four intervals, each a 32nd of the row's swipes** | Chosen, wherever it exceeds the counted rate. A backlog that fills all four has at most about eight times the true rate, and has real zeros against it. |

| `tuvalu evaluate`, 10,000 impressions after the change | Rate | No limit | Lifetime rate | With intervals |
|---|---|---|---|---|
| The rising clip, two seeds | 0.2 | 0.210, 0.205 | 0.071, 0.069 | 0.209, 0.209 |
| The other clips of those runs | 0.02 | 0.020, 0.021 | 0.016, 0.018 | 0.020, 0.022 |
| All rates rise fourfold | 0.08 | 0.084 | 0.078 | 0.083 |
| A clip falls from 20% | 0.02 | 0.023 | 0.023 | 0.023 |

The constants are the first that were tried. The delay grows with the clip's age: until its impressions have grown by an eighth to a sixth, a rise and a backlog produce the same events.

## Viral rows

A trace showed that the rule's estimate of the clip's rate was right, but was seldom used: a user group with fewer events decided first, or the rule for outages did.
A row is now *viral* if most of its swipes preceded its statistics, and its labels exceed what was predicted for those. It then

1. decides before the other rows, from a ratio of 1, with its first predictions plus its labels per swipe as its rate;
2. multiplies its level by the factor, up to 3, by which the other clips' predictions are below their rate, because it will rise with them;
3. divides its level by half of the logit that its late events' users and contexts have above a typical swipe's.

These are single runs, as the mean prediction over the rate, before and after. The first two data sets were used for tuning, and the last two only afterwards. The clip has 30,000 impressions and 5% likes, at 2,000 events a step.

| Case | KuaiRand | Synthetic | KuaiRand reversed, another seed | Synthetic, another seed |
|---|---|---|---|---|
| Likes by any user | 1.89, 1.56 | 1.98, 1.30 | **2.18**, 1.52 | **2.49**, 1.21 |
| 20 events a step | **2.15**, 1.75 | **6.50**, 0.94 | **2.09**, 1.14 | **6.41**, 1.26 |
| Four workers | 1.29, 1.31 | 0.93, 1.03 | 1.14, 1.09 | 1.90, 1.12 |
| A new worker before the likes | 1.29, 0.77 | 1.56, **2.33** | 1.73, 1.77 | 1.28, 1.72 |
| 30% likes | **2.02**, 1.22 | 1.00, 1.05 | **2.44**, 0.96 | 1.06, 1.03 |
| 0.5% likes, 200 events a step | **3.84**, **2.08** | **4.91**, 1.23 | **2.87**, 1.10 | **4.29**, 1.15 |
| Further impressions, 500 events a step | 1.21, 1.26 | 1.30, 1.11 | 1.16, 1.17 | 1.34, 1.21 |
| Likes by the users who like other clips | **0.43**, 0.90 | **2.07**, 1.34 | 0.58, 0.84 | **2.07**, 1.38 |
| The same, 20 events a step | 1.21, 1.41 | **5.09**, 1.15 | **0.34**, 0.75 | **5.15**, 1.33 |
| The same, 0.5% likes | **2.17**, 1.91 | **5.28**, 1.12 | 1.56, 0.57 | **4.72**, 1.33 |

Of the 40 cases, 2 miss a factor of two, against 21. A clip whose likes arrive during a further tenth of its impressions has 1.1 to 1.25 times its rate in six seeds, against 2.1 to 3.1.
A clip with 0.2% likes in ten large steps still has 1.2 to 5.1: timely labels give 1.7 to 2.4 there, and no labels at all 0.5 to 1.3.

| Attempt | Result |
|---|---|
| Ordering all rows by their share of unpredicted labels | Bursts restored less: `long_view` had 0.73 of its rate instead of 0.87. |
| Scaling each row's rate by the outage, and keeping viral labels out of the other rows' levels | With that order, 0.28. |
| Letting any row be viral, however long its statistics or deep the outage | Bursts ended at 0.38 or 2.7. |
| Without part 3 | A clip that like-prone users like had 0.20. With the whole logit it had 2.9 at 20 events a step. |
| Part 3 against the mean odds of all users instead of their mean logit | 0.07 at 20 events a step. |

## A failover

From cluster version 2, the dense network sums the swipes and the positive labels of each objective. A new worker takes their rate for the swipes before its first. A burst after a failover then
restores what one without it does: 0.87 and 0.73 on KuaiRand instead of 0.25 and 0.30, and 0.90 and 0.75 on the reversed file. A restore starts the sums anew.

## What failed

| Attempt | Result |
|---|---|
| Only dropping surplus labels, without a reversed error | An overshoot stays: the viral clip reached 1 at 20 events a step. |
| Giving surplus labels real curvature | A row divides its evidence by the objectives' curvatures, so the other objectives had none: likes were 3.3 times too high. |
| A credit factor of 1.2 or 1.1 | Timely likes were 7% or 16% too low. |
| Keeping old credit | A burst spends it: 2.7 to 3.0. |
| Limiting from a ratio of 1 | With four workers and separate late batches, the AUC fell from 0.70 to 0.68. |
| The geometric mean of the predictions for all events | Positive events have higher predictions than swipes, so likes ended at 0.5. |
| Counting only the objective's own events to estimate the number of workers | Another objective's burst inflated a row's rate: likes were up to 6 times too high. |
| The largest row's count as that of all events | After a failover, a model without a common row still rose to 1. |

## Left to try

The other bursts are as before: with swipes among the labels, synthetic likes reach 2.0, and KuaiRand's 1.7. Predictions still fall while labels are held back. The scales still cannot learn from late labels.
