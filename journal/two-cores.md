# A local cluster on two cores

## Needless failovers

On two cores, the checker's partitioned cluster with the general defaults replaced 47 sessions in its first 100 s, elected
a ZooKeeper leader three times, and quarantined healthy ingest nodes three times. Each reaction cost more CPU, and the
cluster had not recovered from the first fault after a minute. Three changes followed:

- The stall probe's timeout follows the latest slow probe, from 200 ms up to 2 s.
- The confirmation of a quarantine scales with `controller.failure_timeout`.
- A local cluster that is created on at most two cores stores longer failure timeouts and step intervals.

The full topology then started with one election and no quarantine, but never worked off the checker's backlog: a restarted
trainer's shard loop received 2.6 s of CPU in 64 s, and the JIT compilers took a quarter of both cores.

## Wrong guess: the test's load was too high

For a while `scripts/test-history` sent an eighth of its load on two cores, and the check of training outages ended as soon
as any trainer answered, on every machine. The second change left a single trainer's failure, and every takeover after an
outage, without a comparison. Both are reverted, and `--require-coverage` now fails a run in which a check compares nothing.
