# Earlier fault runs

These runs of the [history checker](../docs/testing.md#history-checker) and of `scripts/test-disk-faults` precede the one in
[Guarantees](../docs/guarantees.md). The first two sections predate release 0.1.0.

## Faults on separate machines

One 10-minute run at commit `8913874`, with 27 faults and membership changes, on 21 two-core VMs: 3 coordinators, 5 storage
nodes, 2 ingest nodes, 3 trainers and 4 replicas, and one more node of each of the last four roles that joins. The VMs share
their hosts, and their traffic passes through a tunnel. A power loss drops unsynced writes.

```hocon
cluster { shards = 8, partitions = 4 }
serving { copies = 2, relay_fanout = 2, max_lag = 10s }
features.category.ttl = 20s
checkpoint.interval = 15s
```

Another machine ran the recorder, and [two load generators](../docs/testing.md#background-load) beside it:

```sh
python3 -m checker record history.jsonl.gz --seconds 612 --ttl 20 --max-lag 10 --url ... --api-token-file ...
tuvalu bench --url ... --api-token-file ... --rows 1000000 --skip-preload --event-rate 50000 --score-rate 1000 \
  --freshness-rate 2 --auc-rate 0 --warmup-seconds 5 --seconds 626 --expiring category --faulted ... \
  --run-id check --generator-count 2 --generator-index $INDEX --report partial-$INDEX.json
```

All 24 safety checks made comparisons, and none found a violation. The recorder's 20,713 acknowledged batches and the
generators' 31.5M events were trained exactly once, and all 38 copies had equal digests afterwards. No scoring call of the
generators, which use the Java client, failed outside the power loss of all machines.

The table has the recorder's times. Its scoring requests go to each healthy replica, without hedging or retries.

| Fault | Slowest acknowledgement, s | Slowest visibility, s | Scoring p99, ms |
|---|--:|--:|--:|
| None | 0.25 | 0.23 | **79** |
| Power loss of a storage node, coordinator or replica | 0.15 | 0.56 | 46 |
| Power loss of a trainer, or its machine is destroyed | 0.10 | 1.9 | 20 |
| Power loss of an ingest node, or its machine is destroyed | 1.2 | 0.26 | 24 |
| A replica is paused for 13 s, or its machine is destroyed | 0.06 | 0.21 | 41 |
| A storage node restarts with an empty disk | 0.06 | 0.14 | 28 |
| A coordinator restarts with an empty disk | 0.18 | 0.33 | **130** |
| A storage node is cut off, destroyed, or limited to 20 IOPS | 0.21 | 0.31 | **171** |
| The controller's coordinator is cut off | 0.02 | 0.11 | 20 |
| A trainer is cut off | 0.19 | 1.6 | **101** |
| A trainer cannot hear the storage nodes, but reaches all others | 0.04 | 2.4 | 22 |
| An ingest node cannot hear the storage nodes | 2.4 | 0.23 | **125** |
| An ingest node receives but cannot send | 2.3 | 0.28 | **79** |
| A replica reaches no trainer, ingest node or peer for 14 s | 0.17 | 0.59 | **98** |
| Clocks jump by -1 hour or +2 days, and back | 0.24 | 0.37 | **136** |
| A storage node, ingest node, trainer and replica join at once | 0.74 | 0.47 | 42 |
| A replica or a trainer drains | 0.05 | 0.18 | 44 |
| All trainers pause for 20 s | 0.06 | 23 | 30 |
| Power loss of all trainers, which restart after 13 s | 0.19 | 31 | **52** |
| Power loss of all machines, which restart after 6 s | 14 | | |

- **Failover.** Every single failure is within 3 s. The generators' slowest acknowledgement in one was 2.5 s.
- **Scoring misses 50 ms** in the bold rows. The slow requests fall into three periods of 40 to 80 s, which span unrelated
  faults and affect every replica. Ingest's refusals of a wrong API token were slow in them too, up to 116 ms, which points to the
  hosts or the network. The cause was not isolated.
- **Training outages.** No replica refused any of the 10,359 reads that the check compared.
- **Scoring after a power loss of all machines** is measured [on one machine](#power-losses-and-full-disks). This run
  predates replicas that score during their warm-up, and had no scoring for 45 to 55 s.

## Faults on one machine

Four runs of the same code on 32 vCPUs, two at a time, at a load average of 55 to 105 from other work: the two schedules of
`scripts/test-history`, and all 33 [local faults](../docs/testing.md#local-faults) in each topology. The maximum heap was 768 MB.

```sh
python3 -m checker run --topology full
python3 -m checker run --topology partitioned --seed 7
```

| Result | Measured |
|---|---|
| Safety | No violation, with 58,453 acknowledged batches. Every check made comparisons in every run. |
| Single failures | Acknowledgements within 2.3 s, and visibility within 1.5 s |
| Eight consecutive pauses of three nodes | Acknowledgements within 3.8 s, and visibility within 4.3 s |
| Scoring p99 | 53 to 76 ms outside faults, and up to 109 ms in 7 single failures: **missed** |
| All storage nodes stopped for longer than `serving.max_lag` | Scoring is refused, as the [runbook](../docs/runbook.md#storage-quorum-loss) describes |

## Results with scorers

```sh
python3 -m checker run --topology scorers --require-coverage {kill,pause,slow,kill-all,pause-all}-{holder,scorer,trainer} \
    kill-everything drain-holder drain-scorer join-replica kill-several pause-several kill-all-replica overload
python3 -m checker run --topology scorers --require-coverage --seed 2 --set serving.active_rows=256 pause-holder kill-holder \
    kill-trainer slow-holder kill-scorer pause-trainer overload pause-several kill-several kill-everything
```

Each command ran once, on 10 cores of a 32-core machine that other work overloaded (load average up to 114). The runs therefore
do not show whether an idle machine meets the time limits.

| | First command | Second command |
|---|--:|--:|
| Faults | 23 | 10 |
| Successful calls | 118,279 | 51,038 |
| Safety violations | 0 | 0 |
| Longest time to visibility after a single failure, ms | 1,262 | 1,161 |
| Scoring p99 outside faults, ms | **52** | **52** |
| Scoring p99 during `kill-holder`, ms | **93** | 33 |
| Scoring p99 during `overload`, ms | **155** | **192** |

The bold figures exceed the limit of 50 ms. No other time limit was missed.

## Power losses and full disks

These results are from 12 cores of a 32-core machine that other work kept at a load above 90:

| Fault | Exact counts | Acknowledged events/s | Torn records per trial | Recovery |
|---|---|---|---|---|
| `power-loss` | 20 of 20 trials, 64M events | 125,000 to 213,000 | 4 to 10 | Scoring 0.1 to 5.8 s after the shards were loaded |
| `full-disk` | 5 of 5 trials, 5.3M events | 99,000 to 108,000 | 5 or 6 | Exact counts 7 to 15 s after the space returned |
