# Races in the process tests

CI refused three of four submissions, each for one intermittent test. A model reviewer repeated two of them on local clusters, and found further races by reading.

| Test | Race | Change |
|---|---|---|
| The slow ZooKeeper leader resigns | Two pauses of 300 ms without a ping between them exceed the election timeout of 600 ms. The followers then replace the leader, which is right, and it never logs its resignation: 1 of 10 rounds. | The timeout is 20 s, so only a resignation ends the leadership. The test also waits until exactly one log claims it. |
| Native libraries are unpacked in the cluster's directory | The only file that stays is loaded at the first append, which one of four storage nodes may not get. | It reads the mapping of RocksDB's library, which is loaded before the node listens. |
| Tests that need a healthy verdict | A throttled node counts as slow for up to 8 minutes. | `ThrottledHealthIT` has a cluster of its own. |
| The throttled replica is slow and ready | One call had to succeed while the replica was paused 90% of the time. | The assertion is inside a wait. |
| A terminated node is first not ready | The node responds for 2 s, and polling began after the signal's process had exited. | Polling begins first. |
| `up` prints its progress before it fails | A round of over 3 s reached the timeout before the first line. | The command prints first. |
| A killed restore is reported | A restore of 4,000 rows could finish between two polls. | One file of the snapshot is a pipe, at which the restore blocks after its beginning. |
| Storage tests | Their nodes shared one scheduler group. An election started a log file without the value to zero. A throttle started a process in each pause. Two counter increments stood for the client's view. | Each node has a session, every log file is searched, both modules use `ProcessThrottle`, and the test waits for the client's status. |
| The history checker's time limits | A Maven build, two demos and two other groups of tests ran beside it. | It runs last and alone, and each recorder has a session. |

The review also said that the storage tests' JVMs lack `SessionExtension`. They load it through `junit-platform.properties`.

Two workloads had been reduced after failures, and are restored. The zone schedule again has `kill-zone-restart-writers`. `SnapshotCutIT` again sends every 20 ms; its bound on the rows and its memory
are doubled with the rate, so a slow run still evicts nothing.

The heaps of the test JVMs are limited to 8 GB, and 4 for acceptance tests. A run of the unreleased work had exhausted 128 GB with 12 GB and no limit.

## A review of the changed tests

A model that had written none of the changes read them all. It found that new capacity tests had replaced the file of `MembershipChangeTest`, whose tests were restored and passed.
Two memory bounds had become looser and were tightened. It also found six races by reading, most in the new tests of failed writes, and all were removed.
`ThrottledHealthIT` now needs one sample in a minute in which the replica is slow and ready, so it would miss a readiness that flaps. The ingest module's tests run only at the highest cluster version.

## The health check of the examples

`ExamplesIT` asked each role's gRPC health service once, directly after `up`. At a load of 240, a trainer stalled for over 3 s during the start, and took its shards back in the second of that check,
which got `NOT_SERVING`. The output does not name the node, so that cause is inferred from the logs. The test waited for `SERVING` until [the cause](bugs/unready-during-a-handover.md) was fixed.

## The history checker beside other work

Four clusters at once raised the load of 32 cores to 170, mostly while their JVMs started. Two runs beside other work then failed, without any wrong result:

| Other work | Failure |
|---|---|
| A sweep of simulation seeds on four cores | Visibility of 3.5 s after a disk's failure, and no trainer answered a scrape within 1 s, so no promotion was counted. |
| Four more clusters | Visibility of 3.6 s after a trainer's pause |

Four runs of the two disk schedules then passed, with at most 1.6 s. I changed the script to two clusters at a time, and restored four after a model's review found that weaker.
On an idle machine, with four clusters at once, the trainer's pause took 0.57 to 1.84 s on `3d71592c` and 0.80 to 1.38 s on `9a6c2cbf`, in twelve alternating runs each. Both medians were 1.1 s, against the limit of 3.
Beside the other schedules it has taken up to 2.6 s, so the margin is small.

Two replaced tests are weaker. `ExamplesIT` accepted a node that is unready for up to a minute after `up`, and is strict again. `SkipHistoryTest`'s shuffle no longer has approvals that cancel skips across long gaps, and masks one bit of the kind and the first gap.
