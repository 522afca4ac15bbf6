# Fault runs

These are runs of the [history checker](../docs/testing.md#history-checker) and of `scripts/test-disk-faults`.
[Guarantees](../docs/guarantees.md#independent-check) summarizes the first section. The next two predate release 0.1.0.

## Release 0.2.0

Two recordings, each made once, on a new cluster of the same VMs: 3 coordinators with one core, and 4 storage nodes, 3 ingest nodes,
3 trainers, 2 scorers and 4 holders with two. Two more VMs with three cores ran the recorder and the load. The VMs share their hosts,
which took up to 9% of a VM's CPU time, and their traffic passes through a tunnel. A power loss drops unsynced writes.

```hocon
cluster { shards = 4, partitions = 4 }
serving { copies = 2, scorers = "scorer-.*", relay_fanout = 2, max_lag = 10s }
features.category.ttl = 20s
checkpoint.interval = 10s
```

A stopped node restarts after 3 to 6 s. Its fault lasts until it passes `/readyz`, or for a coordinator or storage node until 3 s
after its start. That rule was fixed before the runs.

### With dormant rows

The cluster also had `serving.active_rows = 32` and `table { segments = 4, max_memory = 2M, max_disk = 1G }`.

```sh
python3 -m checker record history.jsonl.gz --seconds 445 --dormant-rows --ttl 20 --max-lag 10 --url ... --api-token-file ...
python3 -m checker flood --seconds 2 --clients 8 --url ... --api-token-file ...
python3 -m checker check history.jsonl.gz --faults faults.jsonl --require-coverage
python3 -m checker restore history.jsonl.gz --url ... --api-token-file ...
```

All 31 checks made comparisons, and none found a violation in 15,628 acknowledged batches. No node exited by itself, all 32 copies had equal
digests, and the restore check passed. No file of a node's current shards had one of the 695 deleted users. The trainers still had 9 to 31 of them
in files of shards that had moved away, which a node keeps for 20 minutes; the run did not wait for that.

| Fault, in order | Slowest acknowledgement, s | Slowest visibility, s | Scoring p99, ms |
|---|--:|--:|--:|
| None | 0.07 | 1.1 | 40 |
| A trainer is killed | 0.07 | 0.50 | 14 |
| Power loss of a storage node; its journal loses its last 3,001 bytes | 0.07 | 0.27 | 12 |
| Power loss of an ingest node | 0.73 | 0.55 | 16 |
| Power loss of a coordinator; its log ends in 301 random bytes | 0.17 | 0.41 | 16 |
| Power loss of a holder; its 58 files are truncated (overlaps the next three) | 1.8 | 0.77 | 15 |
| A trainer pauses for 5 s | 0.23 | 0.77 | **3 refused** |
| Power loss of a storage node, which returns with an empty disk | 0.04 | 0.15 | 16 |
| An ingest node receives nothing from the storage nodes for 6 s | 1.8 | 0.14 | 19 |
| A scorer is killed (overlaps the next two) | 0.04 | **14** | **11 refused** |
| Power loss of a coordinator; its log loses its last 301 bytes | 0.04 | 0.18 | 39 |
| A holder reaches only clients for 14 s | 0.03 | 0.29 | 29 |
| A trainer has a fifth of its CPU | 0.03 | 0.17 | 16 |
| A storage node has 20 IOPS | 0.03 | 0.21 | 13 |
| An ingest node has 100 ms of delay | 0.27 | 0.50 | 13 |
| A trainer loses 2% of its packets | 0.09 | 0.17 | 16 |
| A holder has 20 IOPS | 0.02 | 0.16 | 17 |
| Power loss of a storage node; its journal ends in 3,001 random bytes | 0.03 | 0.11 | 12 |
| A scorer reaches only clients for 13 s | 0.03 | 0.12 | 14 |
| One bit flips in each of a running trainer's 124 files | 0.03 | 0.36 | 14 |
| A holder pauses for 5 s | 0.07 | 0.15 | 22 |
| A coordinator, storage node, ingest node, trainer and holder are cut off together for 7 s | 2.3 | 1.4 | 24 |
| All trainers pause for 14 s | 0.05 | 15 | 20 |
| Power loss of all machines; scoring resumes 20 s after their restart | 16 | | |
| Overload with 875,000 events on more rows than the memory holds | 0.30 | 28 | 40 |

The checker reports the three bold figures as missed limits. The schedule wrongly assumed that a restarted replica is ready within
seconds, but its warm-up took 34 to 39 s, so faults overlapped, and the checker exempts only each fault's own nodes. The three refusals came
from the holder that was still starting. The 11 refusals and the 14 s came from the holder that was cut off.

### With background load

The cluster had `serving.active_rows = 200000`, `table.segments = 16` and the default memory limit.

```sh
tuvalu bench --rows 1000000 --event-rate 50000 --score-rate 500 --freshness-rate 2 --auc-rate 0 --warmup-seconds 5 \
  --seconds 155 --expiring category --url ... --api-token-file ...
python3 -m checker record history.jsonl.gz --seconds 135 --ttl 20 --max-lag 10 --url ... --api-token-file ...
python3 -m checker flood --seconds 8 --url ... --api-token-file ...
```

There was no violation in 4,039 acknowledged batches, and no missed limit. No isolated training outage occurred, so one of the 28
checks had no comparison, which fails `--require-coverage`.

| Fault, in order | Slowest acknowledgement, s | Slowest visibility, s | Scoring p99, ms |
|---|--:|--:|--:|
| None | 0.16 | 1.6 | 20 |
| A trainer is killed (overlaps the next two) | 1.1 | 0.69 | 19 |
| Power loss of a storage node; its journal ends in 3,001 random bytes | 0.04 | 0.24 | 19 |
| An ingest node pauses for 5 s | 1.1 | 0.18 | 23 |
| Overload with 10,025,000 events and 142 retries | 0.87 | 19 | 19 |
| Power loss of all machines; scoring resumes 22 s after their restart, and visibility after 38 s | 16 | | |

The benchmark's audit failed, so it has no figures of the Java client:

- It counts other clients' events as a surplus. The 17,974,760 trained events are exactly its 7,925,502, the flood's, and 6 for each
  of the recorder's 4,043 saved batches. The users had 308 fewer, two for each of the 154 deleted ones. Categories expired.
- Its calls to two holders ended with a connection reset, about a minute after their restart. Neither had exited: both answered the final read, and
  `tuvalu verify` then found all 32 copies equal. The audit probably used connections from before the power loss, which was not confirmed.

One scorer also refused two reads with `UNAVAILABLE` 9 s after all nodes were ready, while the backlog was trained. The scoring
limit did not count them, because it omits reads of rows and requests that wait for a token.

### What the checker does not check

| Promise | Gap |
|---|---|
| P1 | It sees that events survive, not that two machines synced them. One synced copy would pass these runs, because no disk was lost during the power loss of all machines. |
| P2 | No retry comes near `ingest.retry_horizon`, and no batch has source offsets. Only the benchmark's audit counts the dense shard's events. Values are compared between nodes, not with a reference model. |
| P3, P7 | The rates are far below the peak, and a recorded request has at most 24 candidates. A p99 covers a whole fault, and 10 s windows only during a slowdown. Refused connections are not counted. |
| P4 | Atomicity is checked for a batch's clips in one shard, not for every row of a step. |
| P6 | A refusal passes, so nothing requires a lagging replica to redirect. |
| F1, F2, F3 | There is no viral row, no large shard and no measurement of memory. |
| Deletion | Logs, checkpoints, files of shards that have left a node, and the limit of an hour are not checked. `record` searches no files; this run applied the local search to each node. |
| Restore | The cluster is idle, and the command is never interrupted. |
| Drains | The checker allows 3 s and retried requests, so it does not check "fails no request" or freshness under 1 s. |
| Cluster identity, cluster secret | Not exercised |

These two runs had no drain, join, clock jump, old disk or full disk, and no full replica.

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
