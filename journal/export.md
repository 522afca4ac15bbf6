# Exporting a shard at one version

A shard takes a step every 10 ms, and reading all of it takes seconds. The export must be of one version, must not pause
the shard, and should need only the API token.

| Option | Verdict |
|---|---|
| Read the latest checkpoint and replay the log | Not built. It needs the cluster secret and the storage nodes. |
| Pin a version on the replica, and keep the old values of changed rows | Not built. A slow or lost caller would cost the replica memory, and the apply path would gain a branch. |
| Join as a follower, as a new replica does | Not built. It needs the internal transport, and parallel lanes whose chunks arrive at different versions. |
| **One call returns the next segments together with the steps since the previous call** | Chosen. The replica keeps no state, and the caller's segments are at one version after every response. |

The cost is the caller's memory for one shard, and one call at a time.

On a local cluster with 4M rows, under `tuvalu bench` at 50,000 events/s and 500 requests/s, exporting 2,806,116 clips to
658 MB of CSV took 26 s, 20 s of CPU time and 512 MB of resident memory. The benchmark passed its audit without errors, with
a scoring p99 of 28 ms. The machine was oversubscribed, and no run without the export was made for comparison.
