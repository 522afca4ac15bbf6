# A late trainer was ready without a standby

## Problem

The history check failed once in CI: after `pause-trainer`, 4.4 s into a new cluster's life, an event took 3,991 ms to become visible, against a limit of 3,000.
Acknowledgements took at most 96 ms during that fault and the scoring p99 was 24 ms, so the machine was not starved. The cluster's logs were not kept.

## Search

| Guess | Experiment | Result |
|---|---|---|
| A busy machine slows the takeover | Ten new clusters at a load average of about 50 on 32 cores | 278 to 1,174 ms |
| The pause falls between an owner's messages, so a peer waits for a timeout | 120 simulated seeds that withhold the owner's last messages from random nodes, after short pauses of others | At most 1,065 ms |
| Any rare race | 40 pauses in two clusters | One of 2,808 ms, also a cluster's first fault |

In that run, the second trainer finished its warm-up 4 s after the first, which by then owned all 17 shards. A late trainer gets no copy until it is stable, which took 6 s.
Meanwhile it had nothing to load, so it reported itself as ready, the verdict was healthy, and `tuvalu up` returned. A pause in that interval finds no standby, and the other trainer must restore
every shard with cold code. In the observed run the standbys had just arrived, and the time went into 17 cold takeovers. That this was also the cause in CI is an inference.

## Choice

The placement marks a trainer for which a shard's missing standby waits, and that trainer is not ready. `up`, the verdict and `/readyz` follow from that.

Giving the standby to the new trainer at once would shorten the interval, but a trainer that restarts repeatedly would then load every shard each time.
