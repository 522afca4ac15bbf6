# One shard of the plan for 20 billion rows

## The question

The sizing for 20 billion rows was extrapolated from 42M rows per shard. Does a shard of hundreds of millions keep up on its own disks, through checkpoints, expiry and a rebuilt machine?

## Method

The build is `327c9882`. One shard with 4,096 segments had 278M rows, which is what disks of 24 GB hold; the plan's shards have 625M. About 27M were in memory.
The machines were 3 trainers, 2 holders, 3 scorers and 2 generators of four cores, 9 storage and 2 ingest nodes of two, and 3 coordinators of one. The tick was 20 ms, and users had a TTL of 30 minutes.

```sh
tuvalu bench --url ... --rows 280000000 --skip-preload --popularity active-set --event-rate 62500 --score-rate 12500 --expiring user --warmup-seconds 90 --seconds 660
```

The events are a 32nd of the peak. The requests give each holder the keys that it has in the plan, and each scorer about its requests. Each case is one run, and every audit passed.

## Results

**Loading is slow.** The owner's thread took 60,000 to 80,000 events/s of new rows, so the preload took 46 minutes. Its profile had a quarter each in looking up dormant rows and in applying steps, and two fifths in building them, a third of that to choose rows to demote.
`tuvalu bench` gave up after its 30 minutes, and I sent the active set as a separate preload of 28M rows.

| Case | Freshness p50 / p99 | Acknowledgement p99 | Scoring p50 / p99 | Refused requests |
|---|---|--:|---|--:|
| 11 minutes | 154 / 758 of those answered | 123 | 42 / 202 of those answered | **9.4%** |
| Half of the requests, 7 minutes; a holder is killed, and the owner loses its disk | 195 / 1,073 | 137 | 25 / 159 | 0.6% |
| Half of the requests, 200 s; the holder returns with an empty disk | 113 / 1,028 | 73 | 29 / failed | 2.3% |

- **Training kept up** in all three. The standby took over within a second, and the emptied trainer was ready again after 3.5 minutes, with 15 GB. The holder needed 2.3 minutes for 10 GB. Both are about 75 MB/s.
- **Scoring missed its bound of 50.** The scorers had 28 to 58% of steal, and a holder answered within 5 to 20 ms at the median and 480 to 810 at p99. I cannot separate the hosts from the disks.
- **Writes were ten times the estimate:** 182 MB/s on a trainer and 125 on a holder, against 12 and 16. In the first case 32M rows expired, or 41,000 per second, which is five times the rate at which the whole peak creates rows.
  They were spread over all segments, whose files are then rewritten. A run without that expiry would show how much of the excess it causes; I made none.
- **Ingest refused batches for want of disk space** for some seconds of the second case, with about 100 of the storage nodes' 216 GB free. The first had similar refusals, whose cause I did not see. The reserve for a new checkpoint of 17 GB is three times that. The retries were accepted within 8 s.

A row took 68 B of disk on a trainer and 47 B on a holder, as estimated.
