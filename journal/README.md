# Journal

Each entry records a problem, the options that were measured, what failed, and the choice. It describes its own time, and a later entry may replace it;
the [manual](../README.md#documentation) describes the present. The testers that the entries mention are models.

## Logs and storage

- [The log: BookKeeper rather than Kafka](log-choice.md)
- [Taking over, rolling and reading a log](log-takeover.md)
- [Two zones per acknowledgement](ledgers-in-zones.md)
- [The write path when a zone is lost](zone-loss.md)
- [Guards against empty, old and copied disks](storage-guards.md)
- [A restarted disk proves no absence](restarted-disks.md)
- [A clean stop needs a witness](clean-stops.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Probes, planned stops and the verdict of a layout](planned-stops.md)
- [Counting complete copies](complete-copies.md)
- [One repairer for the ledgers](one-repairer.md)
- [Torn writes, copied disks and real losses](recovery.md)
- [Full disks](full-disk.md)
- [A failed write ends the node's run](failed-writes.md)
- [Slow appends on a shared disk, and the cost of ingest](append-tails.md)
- [Slow storage nodes and coordinators](slow-storage.md)

## Ingest and sources

- [Deduplicating retries at ingest](ingest-deduplication.md)
- [Control records have a type](typed-control-records.md)
- [Tokens name their cluster](cluster-tags-in-tokens.md)
- [Event log entries that exceed a step](large-entries.md)
- [Exactly once from Kafka](kafka-consumer.md)
- [A dead letter is trained once](dead-letters-once.md)
- [A replay's progress is a set of source offsets](replay-as-sources.md)
- [Replaying a file exactly once](replay.md)
- [Reading event files without silent assumptions](event-files.md)

## The model

- [The model's form and its kernels](model.md)
- [An optimizer for summed, delayed gradients](optimizer.md)
- [Wide schemas and rare objectives](priors.md)
- [The model's kernels with the production schema](model-kernels.md)
- [Numeric features](numeric-features.md)
- [Features that need no tuning](scales.md)
- [The stored schema and the new inputs](feature-schema.md)
- [Event weights](event-weights.md)
- [Amounts, late labels and ranking](labels.md)
- [A limit for late labels](late-label-limit.md)
- [Three skips as replicated records](skip-records.md)
- [The order of swipes without a trusted clock](swipe-order.md)
- [Three skips of a category](skip-runs.md)

## Tables and capacity

- [The table's layout](table-layout.md)
- [Rows on the wire](step-encoding.md)
- [Atomic reads without blocking](atomic-reads.md)
- [Capacity is declared and shard-wide](declared-capacity.md)
- [Changes of the members keep the stored rows](membership-and-capacity.md)
- [What happens when the model does not fit](memory-limit.md)
- [Spare capacity, and two detectors fewer](spare-capacity.md)
- [Dormant rows on local disks](dormant-rows.md)
- [The end of memory](end-of-memory.md)
- [The account of a process's memory](memory-account.md)
- [The first demotion](first-demotion.md)
- [Writing each log entry once](single-write.md)
- [The active set](active-set.md)

## Replication and serving

- [Fan-out to 60 replicas](fan-out.md)
- [Relays that survive a rack](relay-failover.md)
- [Steps and snapshots yield to scoring](scoring-priority.md)
- [Partitioned serving](partitioned-serving.md)
- [Long polls, heartbeats and one follower](streams-and-placement.md)
- [Streams, a common tick, and work beside the commits](common-tick.md)
- [The trainers' CPU on one machine](trainer-cpu.md)
- [A periodic dense network, and batches by their actual IDs](periodic-dense-network.md)
- [Training past a stalled shard](stalled-shard.md)
- [A late trainer was ready without a standby](late-trainer.md)
- [The internal transport](transport.md)
- [A review of the listeners, and of chosen IDs](listener-review.md)
- [The public server](public-server.md)
- [Overload and the memory of the public port](overload.md)
- [Memory that legal input takes](decoded-memory.md)
- [Several scoring requests per call](score-batching.md)
- [Failover and routing in the client](client-failover.md)

## Placement and failures

- [Failure detection and placement](placement.md)
- [Placement and routing by zone](zone-placement.md)
- [One failure detector](failure-detector.md)
- [Finding slow nodes](slow-nodes.md)
- [Judging a writer by the time of its work](work-times.md)
- [Detecting a node that loses packets](packet-loss-detection.md)
- [Failover on real processes](failover.md)
- [From the placement to the first fresh score](takeover-path.md)
- [One verdict, and settings that nodes agree on](cluster-health.md)
- [Monitoring: where the numbers come from](status-page.md)

## The model's lifecycle

- [Restoring, importing and deleting by one mechanism](model-lifecycle.md)
- [A restore that is complete or visibly incomplete](complete-restores.md)
- [Keeping a deleted user deleted](deletion-record.md)
- [Exporting a shard at one version](export.md)
- [A snapshot at one cut, without stopping anything](aligned-cuts.md)
- [Fingerprints in snapshots](fingerprints-in-snapshots.md)
- [The speed of a large restore](restore-speed.md)

## Speed

- [The baseline](baseline.md)
- [Instructions per row](kernel-speed.md)
- [The CPU time of a scoring request](scoring-path.md)
- [A scorer's CPU time at 4,000 requests a second](scorer-cpu.md)
- [A scoring request's CPU time in the client and the replica](scoring-cost.md)
- [Admitting scoring calls by their wait](scoring-admission.md)
- [A replica's CPU time at the peak](replica-cpu.md)
- [Fewer bytes between trainers](trainer-bytes.md)
- [Warming up the vector code](warm-up.md)
- [JVM flags and start-up](jvm-flags.md)
- [The speed of files, JSON and Kafka](file-speed.md)
- [The cost of an idle cluster](idle-cost.md)
- [A local cluster on two cores](two-cores.md)
- [Tail latency at 1M events/s on one machine](single-machine.md)
- [The limits of one machine](one-machine-limits.md)
- [Performance per core](performance-per-core.md)
- [Performance on one machine](performance-single-machine.md)
- [Performance on a cluster](performance-cluster.md)
- [Release 0.1.0 on a cluster](cluster-runs-0.1.0.md)
- [The peak run of release 0.2.0](peak-0.2.0.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [The bounds at the limits, at full size](limits-at-full-size.md)
- [Where the time went in the unreleased work](where-the-time-went-unreleased.md)
- [What the fixes of 0.3.0 cost on one machine](cost-of-the-fixes.md)

## Tests

- [Whole-cluster simulation](simulation.md)
- [Trainers, slow nodes and overload in the history checker](history-checker.md)
- [Fault runs](fault-runs.md)
- [The load generator and its audit](load-generator.md)
- [Concurrent test groups](test-groups.md)
- [Races in the process tests](test-races.md)

## Releases

- [Features that are kept for a later release](unreleased-features.md)

## Bug reports

[`bugs/`](bugs) has one entry per bug, named by its symptom, with the cause, the fix and the test.
