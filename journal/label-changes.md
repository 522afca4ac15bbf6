# Reporting a sudden change of labels

A tester, a model, zeroed the labels of 30% of the users. The held-out AUC fell from 0.708 to 0.658 under a healthy verdict. Neither model alert fired, because the
model follows its labels: it stayed calibrated, and its live AUC even rose. Only the label rate moved.

The rejected options were judged from the code, and not built.

| Option | Outcome |
|---|---|
| A Prometheus rule on `tuvalu_model_positive_ratio` | Rejected: the verdict would not know. That gauge's window is 200,000 events, so hours at low traffic, and it has no count for a confidence interval. |
| One detector in the dense shard's owner, which sees all events | Rejected: a failover loses the only baseline, and one partition's backlog changes the mix. |
| One per trainer | Rejected: a partition that arrives in a failover can have another source, with another rate. |
| The last minute against the hour's mean | Rejected: drift moves the mean away, and every burst of late labels is far from it. |
| **One per partition, against the range of the hour's buckets** | Built. It needs as many times the traffic as there are partitions. |

Late labels are in the rate, because their pipeline can fail alone. But their rate rises for a while after a start, so for 15 minutes only the immediate labels are compared.
The first version compared with the confidence interval of the whole hour, and reported that rise after all, for a mean delay of 30 minutes. It now uses that of the preceding minute.
A batch of late labels counts as one observation. Otherwise a sender that collects them would look like many independent witnesses of a change.

`LabelChangeDetectorTest` has the seeded streams: six simulated days whose rate drifts by half, from 0.05 to 200 events/s, and six patterns of late labels give no report.
It cannot see labels that are shuffled at a constant rate, or a change that takes longer than a few minutes.
