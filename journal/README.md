# Journal

Each entry records a problem, the options that were measured, what failed, and the choice. It describes its own time, and a later entry may replace it;
the [manual](../README.md#documentation) describes the present. The testers that the entries mention are models.

[Design decisions](#design-decisions) come first, then [measurements](#measurements) and [bug reports](#bug-reports).

## Design decisions

### Logs and storage

- [The log: BookKeeper rather than Kafka](log-choice.md)
- [Taking over, rolling and reading a log](log-takeover.md)
- [Two zones per acknowledgement](ledgers-in-zones.md)
- [Guards against empty, old and copied disks](storage-guards.md)
- [A restarted disk proves no absence](restarted-disks.md)
- [A clean stop needs a witness](clean-stops.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Probes, planned stops and the verdict of a layout](planned-stops.md)
- [Torn writes, copied disks and real losses](recovery.md)
- [`recover` with log retention](recovery-with-retention.md)
- [Full disks](full-disk.md)
- [Slow appends on a shared disk, and the cost of ingest](append-tails.md)
- [Writing each entry once](single-write.md)
- [Why appends are sometimes slow](disk-episodes.md)
- [Slow storage nodes and coordinators](slow-storage.md)

### Ingest and sources

- [Deduplicating retries at ingest](ingest-deduplication.md)
- [Control records have a type](typed-control-records.md)
- [Tokens name their cluster](cluster-tags-in-tokens.md)
- [Event log entries that exceed a step](large-entries.md)
- [Exactly once from Kafka](kafka-consumer.md)
- [A dead letter is trained once](dead-letters-once.md)
- [A replay's progress is a set of source offsets](replay-as-sources.md)
- [Replaying a file exactly once](replay.md)
- [Following another cluster](follow.md)
- [Reading event files without silent assumptions](event-files.md)

### The model

- [The model's form and its kernels](model.md)
- [An optimizer for summed, delayed gradients](optimizer.md)
- [Wide schemas and rare objectives](priors.md)
- [The model's kernels with the production schema](model-kernels.md)
- [Numeric features](numeric-features.md)
- [Features that need no tuning](scales.md)
- [The stored schema and the new inputs](feature-schema.md)
- [Event weights](event-weights.md)
- [Amounts, late labels and ranking](labels.md)
- [Reporting a sudden change of labels](label-changes.md)
- [Three skips as replicated records](skip-records.md)
- [Three skips of a category](skip-runs.md)

### Tables and capacity

- [The table's layout](table-layout.md)
- [Rows on the wire](step-encoding.md)
- [Atomic reads without blocking](atomic-reads.md)
- [Capacity is declared and shard-wide](declared-capacity.md)
- [What happens when the model does not fit](memory-limit.md)
- [Spare capacity, and two detectors fewer](spare-capacity.md)
- [Dormant rows on local disks](dormant-rows.md)
- [The end of memory](end-of-memory.md)
- [The active set](active-set.md)
- [One shard of the plan for 20 billion rows](one-shard-on-disk.md)

### Replication and serving

- [Fan-out to 60 replicas](fan-out.md)
- [Relays that survive a rack](relay-failover.md)
- [Partitioned serving](partitioned-serving.md)
- [Long polls, heartbeats and one follower](streams-and-placement.md)
- [Streams, a common tick, and work beside the commits](common-tick.md)
- [The trainers' CPU on one machine](trainer-cpu.md)
- [A periodic dense network, and batches by their actual IDs](periodic-dense-network.md)
- [Training past a stalled shard](stalled-shard.md)
- [A late trainer was ready without a standby](late-trainer.md)
- [The internal transport](transport.md)
- [The public server](public-server.md)
- [Overload and the memory of the public port](overload.md)
- [The latency of admitted scoring calls in an overload](scoring-overload.md)
- [Memory that legal input takes](decoded-memory.md)
- [Several scoring requests per call](score-batching.md)
- [Failover and routing in the client](client-failover.md)

### Placement and failures

- [Failure detection and placement](placement.md)
- [Placement and routing by zone](zone-placement.md)
- [One failure detector](failure-detector.md)
- [Finding slow nodes](slow-nodes.md)
- [Detecting a node that loses packets](packet-loss-detection.md)
- [Failover on real processes](failover.md)
- [From the placement to the first fresh score](takeover-path.md)
- [One verdict, and settings that nodes agree on](cluster-health.md)
- [Monitoring: where the numbers come from](status-page.md)

### The model's lifecycle

- [Restoring, importing and deleting by one mechanism](model-lifecycle.md)
- [Changing the schema of a running cluster](schema-changes.md)
- [A restore that is complete or visibly incomplete](complete-restores.md)
- [Keeping a deleted user deleted](deletion-record.md)
- [Exporting a shard at one version](export.md)
- [A snapshot at one cut, without stopping anything](aligned-cuts.md)
- [The speed of a large restore](restore-speed.md)
- [Undoing bad events without a snapshot](rollback.md)

### Speed

- [Instructions per row](kernel-speed.md)
- [The CPU time of a scoring request](scoring-path.md)
- [A scorer's CPU time at 4,000 requests a second](scorer-cpu.md)
- [A scoring request's CPU time in the client and the replica](scoring-cost.md)
- [The cost of a read that overlaps with a step](reads-during-steps.md)
- [A replica's CPU time at twice the peak](replica-cpu.md)
- [Fewer bytes between trainers](trainer-bytes.md)
- [Smaller steps, and more threads for a backlog](step-cost.md)
- [Warming up the vector code](warm-up.md)
- [JVM flags and start-up](jvm-flags.md)
- [The speed of files, JSON and Kafka](file-speed.md)
- [The Python client](python-client.md)
- [The cost of an idle cluster](idle-cost.md)
- [A local cluster on two cores](two-cores.md)
- [Tail latency at 1M events/s on one machine](single-machine.md)

### Tests

- [Whole-cluster simulation](simulation.md)
- [Trainers, slow nodes and overload in the history checker](history-checker.md)
- [The load generator and its audit](load-generator.md)
- [Concurrent test groups](test-groups.md)

## Measurements

- [The baseline](baseline.md)
- [Where the time goes at the peak](where-the-time-goes.md)
- [The limits of one machine](one-machine-limits.md)
- [Performance per core](performance-per-core.md)
- [Performance on one machine](performance-single-machine.md)
- [Performance on a cluster](performance-cluster.md)
- [Release 0.1.0 on a cluster](cluster-runs-0.1.0.md)
- [The peak run of release 0.2.0](peak-0.2.0.md)
- [Fault runs](fault-runs.md)

## Bug reports

Each has the symptom, the cause, the fix and the test. They are sorted by file name.

- [Abandoned digest calls made the status return 429 for a minute](bugs/abandoned-digest-calls.md)
- [Abandoned `/metrics` requests delayed large batches for 30 s](bugs/abandoned-metrics-requests.md)
- [Every JSON acknowledgement gained a field](bugs/acknowledgement-gained-a-field.md)
- [The addition of an action could end `consume`](bugs/added-action-ends-consume.md)
- [Added trainers paused training](bugs/added-trainers-paused-training.md)
- [The error for `['surf', None]` advised an option without effect](bugs/advice-for-a-quoted-list-with-none.md)
- [Files that have two valid readings](bugs/ambiguous-files.md)
- [One reset connection made an audit omit a node](bugs/audit-reset-connection.md)
- [A restart lowered the automatic disk limit](bugs/automatic-disk-limit-fell.md)
- [Batch IDs that differed in an unpaired surrogate counted as one](bugs/batch-id-unpaired-surrogate.md)
- [Reads closed the connections to bookies of BookKeeper 4.16](bugs/batch-reads-on-old-bookies.md)
- [A batch of 8,192 events was visible in part](bugs/batch-split-after-failover.md)
- [`SendEvents` accepted the names of pseudo-sources](bugs/batch-with-a-reserved-source-name.md)
- [The verdict did not name a drain that waited for a repair](bugs/blocked-drain-not-reported.md)
- [A storage node responded for the ID that it had replaced](bugs/bookie-id-in-handshake.md)
- [The test of the request budget failed on a saturated machine](bugs/budget-test-under-load.md)
- [A bulk deletion of unrelated IDs stopped all training from Kafka](bugs/bulk-deletion-starves-consumers.md)
- [An idle holder refused a burst of large reads](bugs/burst-of-large-reads.md)
- [An empty model was miscalibrated during its first large steps](bugs/calibration-in-large-steps.md)
- [Removing a trainer cut the capacity of the disks](bugs/capacity-after-trainer-removal.md)
- [The list of changes misreported outages](bugs/change-history-outages.md)
- [The list of changes omitted a loss of the coordinators' quorum](bugs/change-history-quorum-loss.md)
- [The Java client sent a saved request again after its fingerprint had expired](bugs/client-forgets-a-possibly-saved-request.md)
- [After a successful retry, the Java client sent a failed request beyond the horizon](bugs/client-forgets-a-retried-request.md)
- [One host name with an underscore disabled every Java client](bugs/client-unusable-node-url.md)
- [Two clusters in one Kafka group disturbed each other](bugs/clusters-in-one-kafka-group.md)
- [One batch of colliding IDs stalled a shard for minutes](bugs/colliding-ids-stall-a-shard.md)
- [`restore --dir COPY` replaced the original cluster's model](bugs/command-on-copied-directory.md)
- [The dead-letter topic inherited a default of `cleanup.policy=compact`](bugs/compacted-dead-letter-topic.md)
- [Two concurrent replays of one input trained events twice](bugs/concurrent-replays.md)
- [Retention deleted an added partition's records without a report](bugs/consume-added-partition.md)
- [`consume` can retry forever at the limit of exclusions](bugs/consume-at-the-limit-of-exclusions.md)
- [A restart of a Kafka 2.8 broker ended `consume`](bugs/consume-broker-restart.md)
- [A running consumer ignored the deletions of a successor cluster](bugs/consume-changed-cluster.md)
- [An outage of the dead-letter topic ended `consume`](bugs/consume-dead-letter-outage.md)
- [An interrupted `consume --stop-at` exited with 0](bugs/consume-interrupted-stop.md)
- [Large compressed records exhausted the heap of `consume`](bugs/consume-large-records.md)
- [A deleted ID in a list with `max_ids = 1` dropped its record](bugs/consume-list-of-one.md)
- [A truncation went undetected after `--skip-to`](bugs/consume-offset-without-epoch.md)
- [Positions ignored records behind an open transaction](bugs/consume-open-transaction.md)
- [`consume` created a numeric feature's deleted rows again](bugs/consume-recreates-numeric-rows.md)
- [A running consumer applied `--skip-to` again](bugs/consume-repeated-skip.md)
- [After a repair, a consumer trained records a second time](bugs/consume-repeats-after-repair.md)
- [`consume` could wait for a partition forever without a sign](bugs/consume-silent-stall.md)
- [A consumer that could not join its group reported no lag and no stall](bugs/consumer-outside-its-group.md)
- [The JVMs of the Kafka acceptance tests hung at their exit](bugs/consumer-test-shutdown-hook.md)
- [A controller that could not reach the ingest nodes stopped all ingest](bugs/controller-cut-off-from-one-role.md)
- [A controller that could not reach the replicas was never replaced](bugs/controller-cut-off-from-replicas.md)
- [`TuvaluCoordinatorMissing` did not fire when two coordinators stopped together](bugs/coordinator-alert-without-quorum.md)
- [A returning coordinator undid a repair](bugs/coordinator-outranks-repair.md)
- [A coordinator outside the quorum left the verdict healthy](bugs/coordinator-outside-the-quorum.md)
- [A coordinator was ready before it had joined the quorum](bugs/coordinator-ready-outside-quorum.md)
- [A coordinator led with a gap in its metadata](bugs/coordinator-snapshot-gap.md)
- [Two restarted coordinators stopped waiting for the third after 15 s](bugs/coordinator-vote-after-timeout.md)
- [A cluster and its copy each trained half of a topic](bugs/copied-cluster-in-a-kafka-group.md)
- [A copy of a local cluster read and wrote its original's nodes](bugs/copied-directory-reaches-original.md)
- [Copies were assigned by memory alone](bugs/copies-exceeded-disks.md)
- [Closed ledgers kept two copies on one machine](bugs/copies-on-one-machine.md)
- [A copied cluster's `consume` takes its original's commit for a lost offset](bugs/copy-takes-its-originals-commit.md)
- [A cut-off trainer lost the last copy of a shard](bugs/cut-off-trainer-lost-last-copy.md)
- [`consume` trained records that it had written to the dead-letter topic](bugs/dead-letter-also-trained.md)
- [Consuming the dead-letter topic could create deleted rows again](bugs/dead-letter-timestamp.md)
- [Kafka records that followed a deletion's response were dropped](bugs/deletion-time-from-trainer.md)
- [A burst of deletions was recorded later than its calls](bugs/deletion-times-in-a-burst.md)
- [Deletions stall `consume` by the IDs of another feature](bugs/deletions-fence-other-features.md)
- [A deposed ingest leader answered from its outdated state](bugs/deposed-leader-answers.md)
- [`/v1/digest` refused `active_row_limit`](bugs/digest-active-row-limit.md)
- [A lowered `table.max_disk` was accepted, and the model did not load](bugs/disk-limit-below-a-checkpoint.md)
- [With `table.max_disk = 0`, a model with dormant rows never loaded](bugs/disk-limit-below-stored-rows.md)
- [A batch that names many dormant rows stops training](bugs/dormant-pull-timeout.md)
- [A drain could not fence a ledger whose nodes had restarted](bugs/drain-after-restarts.md)
- [A trainer at a small `table.max_disk` could not be drained](bugs/drain-at-the-disk-limit.md)
- [Drains waited silently beside a hung disk](bugs/drain-beside-a-hung-disk.md)
- [A drain waited for a third trainer that received no copies](bugs/drain-beside-an-impaired-trainer.md)
- [A storage drain succeeded just after another node had crashed](bugs/drain-beside-crashed-storage-node.md)
- [One failed write on a draining trainer ended its wait](bugs/drain-between-two-failing-disks.md)
- [A drain moved all work to a node that could not reach the storage nodes](bugs/drain-onto-cut-off-writer.md)
- [A trainer's drain handed its shards to a standby with a full disk](bugs/drain-onto-full-trainer.md)
- [A drain moved partitions to a node that was cut off while idle](bugs/drain-onto-idle-cut-off-writer.md)
- [A replica's drain finished although every other copy was stale](bugs/drain-onto-stale-replica.md)
- [A drained replica was reported as missing](bugs/drained-replica-reported-missing.md)
- [Drained trainers paused training for an hour](bugs/drained-trainers-paused-training.md)
- [Empty Parquet row groups](bugs/empty-row-groups.md)
- [A deleted ID stayed in entry logs that were mostly live](bugs/erasure-beside-long-lived-ledgers.md)
- [A read-only storage node kept deleted IDs](bugs/erasure-on-read-only-nodes.md)
- [Trainers whose data loops all waited lost their work in turn](bugs/evenly-stalled-data-loops.md)
- [A removed action failed the other events of an open batch](bugs/event-sender-open-batch.md)
- [`EventSender` checked events against outdated actions](bugs/event-sender-outdated-actions.md)
- [`EventSender` failed a whole batch for an action that had just been removed](bugs/event-sender-refused-batch.md)
- [Evictions after an import or a restore unloaded the replicas](bugs/eviction-after-an-ordered-import.md)
- [Evictions reached beyond the oldest 3%](bugs/eviction-beyond-three-percent.md)
- [Eviction took dormant rows whatever their age](bugs/eviction-ignored-age-of-dormant-rows.md)
- [Rows of a backlog seemed to be evicted early](bugs/eviction-order-after-a-backlog.md)
- [Uneven segments made evictions take the newest rows](bugs/eviction-sample-of-uneven-segments.md)
- [Excluded offsets outlasted a truncation of Kafka's log](bugs/exclusions-after-a-truncation.md)
- [A backlog expired rows whose events were waiting](bugs/expiry-during-backlog.md)
- [Each owner restarted the expiry scan](bugs/expiry-scan-restarted.md)
- [`export` gave up at a failover late in a shard's download](bugs/export-timeout-without-progress.md)
- [On external bookies, a paused writer still needs ZooKeeper](bugs/external-bookie-fences.md)
- [A failed deletion recorded its IDs and kept their rows](bugs/failed-deletion-in-part.md)
- [Auto-recovery fenced the open ledgers of the last two storage nodes](bugs/fence-without-a-spare-node.md)
- [Storage nodes forgot fences, and a pause without a quorum stopped a log](bugs/fences-across-restarts.md)
- [Training stopped on a disk with few files](bugs/few-files-fill-the-disk.md)
- [Files inside a table](bugs/files-inside-a-table.md)
- [Followers discarded their copies while the owner could not recover](bugs/follower-discards-copy-beside-idle-owner.md)
- [A coordinator's disk from another cluster outranked the intact ones](bugs/foreign-coordinator-disk.md)
- [A restarted coordinator took its own disk for another cluster's](bugs/foreign-disk-during-a-snapshot.md)
- [A foreign coordinator disk with another metadata root still led](bugs/foreign-disk-with-another-root.md)
- [Another cluster's observed token passed every fence](bugs/foreign-observed-token.md)
- [A foreign `previous_token` survived a short pause](bugs/foreign-previous-token.md)
- [The test of the page's freshness depended on the load](bugs/freshness-test-under-load.md)
- [An owner's full disk stopped the expiry of dormant rows](bugs/full-disk-stopped-expiry.md)
- [A full fingerprint set refused deletions under a healthy verdict](bugs/full-fingerprint-set.md)
- [IDs that share one segment exceeded its capacity](bugs/full-segment.md)
- [`/v1/health` omitted an idle writer that could not reach the storage nodes](bugs/health-call-omitted-cut-off-writer.md)
- [A healthy verdict before a storage node's copies were rebuilt](bugs/healthy-before-rebuild.md)
- [The status page showed "healthy" beside an age of 41 s](bugs/healthy-beside-a-high-age.md)
- [The verdict was healthy while a coordinator's disk was hung](bugs/healthy-beside-a-hung-coordinator-disk.md)
- [The verdict was healthy while a storage node's disk was hung](bugs/healthy-beside-a-hung-storage-disk.md)
- [Ingest nodes kept their heartbeat interval after a change of a TTL or `serving.max_lag`](bugs/heartbeats-after-a-changed-setting.md)
- [Hedges kept overloaded disks overloaded](bugs/hedged-disk-reads.md)
- [The history checker's clusters exhausted the memory of CI](bugs/history-checker-exhausted-memory.md)
- [A partition at a limit refused a snapshot's hold](bugs/hold-refused-at-limits.md)
- [The only holder of a shard kept it on a full disk](bugs/holder-with-a-full-disk.md)
- [A node with a hung data loop kept its work](bugs/hung-data-loop.md)
- [A peer's earlier stall delayed the failover of a hung data loop](bugs/hung-loop-after-a-stall-of-its-peer.md)
- [IDs that were rounded to float64 were accepted](bugs/ids-rounded-to-float64.md)
- [Labels that were ignored](bugs/ignored-labels.md)
- [An import passed its capacity check and paused training](bugs/import-paused-training.md)
- [An import of an exported file into a full table unloaded the replicas](bugs/import-skewed-segments.md)
- [The default encoding fell 0.006 below the sequential reference](bugs/int2-below-the-sequential-reference.md)
- [BookKeeper recovered a compaction under a decimal name](bugs/interrupted-compaction.md)
- [A cluster whose first `up` was interrupted never started](bugs/interrupted-first-up.md)
- [Consumers waited for 20 s after an interrupted snapshot](bugs/interrupted-snapshot-hold.md)
- [An interrupted snapshot made a coordinator discard intact data](bugs/interrupted-snapshots.md)
- [Joined files and sparse JSON parts](bugs/joined-files.md)
- [A killed first start made the logs wait for a replaced disk](bugs/killed-first-start.md)
- [The lag omitted the records behind an open transaction](bugs/lag-behind-an-open-transaction.md)
- [A rows call of the documented size failed when its IDs were dormant](bugs/large-dormant-read.md)
- [A restarted storage node counted as synchronized too early](bugs/last-entry-during-recovery.md)
- [Emptying or deleting the token file revoked nothing](bugs/last-token-not-revoked.md)
- [Packet loss is sometimes detected after more than 3 s](bugs/late-detection-of-packet-loss.md)
- [Recovery gave up on a late storage node after 15 s](bugs/late-storage-node.md)
- [The check of a new ledger's ID took failed reads for an unused ID](bugs/ledger-id-check-without-responses.md)
- [A ledger had another log's entries after a rollback of the metadata](bugs/ledger-id-reused-after-a-rollback.md)
- [`replay --resume-legacy` trained twice while fingerprints expired unevenly](bugs/legacy-replay-with-uneven-expiry.md)
- [The tags `None` and `nan` in DuckDB's CSV were dropped without a note](bugs/list-elements-named-none.md)
- [Lists that are joined by hyphens became one ID](bugs/lists-joined-by-hyphens.md)
- [Locales in a list column were refused](bugs/locales-taken-for-lists.md)
- [Nodes used BookKeeper's log configuration](bugs/log-configuration-of-a-library.md)
- [A long `replay` that was resumed without its progress file trained its beginning twice](bugs/long-replay-resumed-elsewhere.md)
- [Checkpoints kept an attachment that was lost](bugs/lost-attachment-retained.md)
- [A link that lost only large packets caused no failover](bugs/lost-large-packets.md)
- [A lowered `table.max_disk` left no space for rewrites, and 0 stayed refused](bugs/lowered-disk-limit.md)
- [The critical memory alert fired on healthy nodes](bugs/memory-alert-on-healthy-nodes.md)
- [Text lists that became one ID](bugs/misread-text-lists.md)
- [Assumptions about files that had no note](bugs/missing-file-notes.md)
- [Module tests that a stall of one or two seconds broke](bugs/module-tests-under-stalls.md)
- [A Parquet file was refused as damaged for the name of a nested field](bugs/nested-parquet-field-name.md)
- [One node without a disk made the cluster evict](bugs/node-without-disk-caused-evictions.md)
- [`NA` was dropped beside a quoted list element](bugs/null-markers-beside-quoted-elements.md)
- [A restore of the coordinators brought back an old TTL if every node had restarted](bugs/old-settings-after-rollback-and-restart.md)
- [A restore of the coordinators brought back an old TTL](bugs/old-settings-after-rollback.md)
- [A rollback that no storage disk revealed kept an old TTL](bugs/old-settings-after-undetected-rollback.md)
- [Storage nodes of an older release were accepted](bugs/old-storage-nodes.md)
- [The loss of the only trainer with a disk stops training](bugs/only-trainer-with-a-disk.md)
- [Trainers and replicas published outdated actions](bugs/outdated-actions-on-other-roles.md)
- [A step's demotions exceeded a ledger entry](bugs/oversized-demotion-step.md)
- [A restore above the row capacity unloaded every replica](bugs/oversized-restore-skewed-segments.md)
- [An oversized restore overfilled the disks](bugs/oversized-restore-with-disks.md)
- [An owner that the holders of its shard could not reach kept the shard](bugs/owner-cut-off-from-holders.md)
- [A trainer with a full or absent disk kept its shards](bugs/owner-with-a-failing-disk.md)
- [A paused consumer counted a batch twice](bugs/paused-consumer-counted-twice.md)
- [A paused ingest node executed old requests](bugs/paused-ingest-node-repeats-requests.md)
- [A leader that was paused during a repair reported a lost batch as a duplicate](bugs/paused-leader-after-repair.md)
- [Running nodes ignored placements after a rollback of the metadata](bugs/placement-after-metadata-rollback.md)
- [Two local clusters that start together could take each other's ports](bugs/port-range-race.md)
- [The preview's `restore` command brought deleted users back](bugs/preview-restore-revives-users.md)
- [A quiet partition waited without a stall time](bugs/quiet-partition-stall.md)
- [Quotes after a space became a part of a string ID](bugs/quote-after-a-space.md)
- [A valid quoted value was refused for a space before a quote](bugs/quoted-value-with-an-indented-quote.md)
- [An R list of one ID with a space became two IDs](bugs/r-lists-of-one-element.md)
- [Two process tests depended on the machine's speed](bugs/races-in-two-process-tests.md)
- [A rate-limited `replay` could not resume after the horizon](bugs/rate-limited-replay-pending-batch.md)
- [A valid record was taken for a header](bugs/record-taken-for-a-header.md)
- [`recover` formed no quorum after a coordinator had reported and stopped](bugs/recover-after-stopped-coordinator.md)
- [`recover` could not restore the quorum beside a running coordinator](bugs/recover-beside-running-coordinator.md)
- [`recover` did not wait for a storage node that joined after the coordinators' backup](bugs/recover-ignores-added-storage-node.md)
- [`recover` ignored the trainers that had joined after the coordinators' backup](bugs/recover-reads-old-members.md)
- [`recover` discarded an intact fingerprint checkpoint while the storage nodes were down](bugs/recover-without-storage-nodes.md)
- [Refused JSON requests exhausted the heap](bugs/refused-json-retains-names.md)
- [The string lists of common CSV writers](bugs/refused-text-lists.md)
- [The freshness chart showed a relay delay that did not exist](bugs/relay-time-of-subscription.md)
- [The removal of an action ended `consume`](bugs/removed-action-ends-consume.md)
- [One file with both names hid a renamed column](bugs/renamed-column-beside-its-old-name.md)
- [`up` in a renamed directory replaced the secret of its running nodes](bugs/renamed-running-directory.md)
- [A renamed second header was skipped as an invalid row](bugs/renamed-second-header.md)
- [`recover` failed on a conflict with a restarting storage node](bugs/repair-conflict-on-disks-ahead.md)
- [A repair's read of a corrupt page ended the whole copy](bugs/repair-discards-damaged-copy.md)
- [A repair that ended before it had locked the logs was forgotten](bugs/repair-interrupted-before-lock.md)
- [A second interruption of `recover` left rows with unknown watermarks](bugs/repair-interrupted-twice.md)
- [A repair stored an empty model beside running trainers](bugs/repair-omits-missing-trainers.md)
- [`recover` kept reading a trainer's corrupt dormant file](bugs/repair-reads-corrupt-copy.md)
- [After `recover`, an acknowledged deletion ran again](bugs/repair-repeats-a-deletion.md)
- [`recover` reused versions after the restore of a backup from before an earlier repair](bugs/repair-reuses-versions.md)
- [Consuming the dead-letter topic trains a record once per copy](bugs/repeated-dead-letters-train-twice.md)
- [A repeated storage drain reported success with two running copies](bugs/repeated-storage-drain.md)
- [The replacement of an action ended `consume`, and trained dead letters](bugs/replaced-action-ends-consume.md)
- [Replacing a trainer lets the model outgrow the cluster](bugs/replaced-trainer-raised-the-capacity.md)
- [A `replay` that was repeated across the upgrade trained its events twice](bugs/replay-across-the-upgrade.md)
- [`replay` skipped the events that a repair or a return to older disks had lost](bugs/replay-after-a-loss.md)
- [A resumed `replay` saved scattered batches after an action was removed](bugs/replay-after-a-removed-action.md)
- [A repeated `replay` trained twice after an action was added](bugs/replay-after-an-added-action.md)
- [`replay` trained twice what a replay on another machine had saved](bugs/replay-after-another-machines.md)
- [`replay` refused to resume in the last tenth of the retry horizon](bugs/replay-at-the-end-of-the-horizon.md)
- [`replay` discarded a file that differed only in its timestamps](bugs/replay-ignores-timestamps.md)
- [`replay` into a copy of a cluster trained nothing](bugs/replay-into-a-copied-cluster.md)
- [After a restart of the cluster, `replay` was "too late" within the horizon](bugs/replay-of-another-machine-after-a-restart.md)
- [A replay overwrote a progress file of a newer format](bugs/replay-progress-of-a-newer-version.md)
- [A `replay` that sent nothing fixed the actions of later runs](bugs/replay-recorded-unused-actions.md)
- [A repeated `replay` trained acknowledged batches twice after an outage](bugs/replay-repeated-during-an-outage.md)
- [`replay` reported its own retries as untrained](bugs/replay-reports-own-retries.md)
- [A resumed `replay` failed at a gap in another machine's batches](bugs/replay-resumed-at-a-gap.md)
- [A `replay` could not be resumed twice after another machine had finished it](bugs/replay-resumed-twice.md)
- [A `replay` that was continued after the upgrade trained its oldest batches twice](bugs/replay-resumed-with-expired-batches.md)
- [A power loss made a repeated `replay` train its events twice](bugs/replay-state-not-synced.md)
- [An outdated progress file made `replay` train expired batches twice](bugs/replay-with-an-outdated-progress-file.md)
- [A repeated `replay` trained twice if its files were in another order](bugs/replay-with-reordered-files.md)
- [An earlier removal of `#fingerprints-lost` ended the next repair's refusal](bugs/replayed-removal-of-the-marker.md)
- [A request that a proxy delivered after the retry horizon took effect twice](bugs/request-delayed-by-a-proxy.md)
- [A restore with another feature order](bugs/restore-feature-order.md)
- [`restore` ran out of heap with three large `--deletions-from`](bugs/restore-many-deletion-records.md)
- [A batch just before a restore set the offsets was trained twice](bugs/restore-offset-race.md)
- [A restore held the sources for 20 s](bugs/restore-sets-a-hold.md)
- [A feature with a shared table changed restored scores](bugs/restore-shared-table.md)
- [A restore kept dormant rows that its snapshot lacked](bugs/restore-skipped-dormant-segments.md)
- [A user's next event undid her restored embedding](bugs/restore-undone-by-skip-history.md)
- [TCP delivered an abandoned request after the retry horizon](bugs/retransmitted-request-after-a-cut-link.md)
- [After `recover`, a retried deletion erased later events](bugs/retried-deletion-after-repair.md)
- [After the removal of an action, the retry of a saved batch was refused as invalid](bugs/retry-after-action-removal.md)
- [After a repair, retries of trained batches were trained twice](bugs/retry-after-lost-fingerprints.md)
- [A retry after `recover` and a restore trained twice](bugs/retry-after-recover-and-restore.md)
- [A retry after a rollback and a restore trained twice](bugs/retry-after-rollback-and-restore.md)
- [A write that was repeated after the retry horizon took effect twice](bugs/retry-after-the-horizon.md)
- [After a repair, the retry of a lost batch was acknowledged and never trained](bugs/retry-of-lost-batch.md)
- [A trainer that returned after its grace discarded the last copy of a shard](bugs/returning-trainer-discards-last-copy.md)
- [Trainers that returned one after another evicted rows](bugs/returning-trainers-evicted-rows.md)
- [A restore of the coordinators made trainers discard the last copies of their shards](bugs/rollback-discards-trainer-copies.md)
- [A restore of the coordinators during a rolling change brought back a TTL that no node had](bugs/rollback-during-a-rolling-change.md)
- [The runbook forbade a rolling change of `serving.copies`](bugs/rolling-change-and-the-restart-rule.md)
- [Rounded IDs beside exact ones, and IDs that were cast to float64](bugs/rounded-ids-among-exact-ones.md)
- [IDs that a spreadsheet has rounded](bugs/rounded-ids.md)
- [A row with an unknown action was taken for a header](bugs/row-taken-for-a-header.md)
- [A scorer that restarted with `serving.active_rows = 0` exited](bugs/scorer-without-active-rows.md)
- [Penalties for skips cost more AUC than its bound allows](bugs/skip-penalties-exceed-the-auc-bound.md)
- [An author's row with penalties stopped learning](bugs/skip-penalties-freeze-a-shared-row.md)
- [A candidate with several categories had no penalty](bugs/skip-penalty-for-a-list-of-categories.md)
- [A further skip removed a penalty after a change of owner](bugs/skip-penalty-lost-after-a-change-of-owner.md)
- [Three skips left the rank unchanged among few candidates](bugs/skips-among-few-candidates.md)
- [Three skips among skips of other categories](bugs/skips-among-other-skips.md)
- [A trained clip of a skipped category stayed first](bugs/skips-among-trained-clips.md)
- [Three skips among other events](bugs/skips-among-views.md)
- [A changed setting of another role discarded the skip histories](bugs/skips-and-changed-settings.md)
- [The dense network kept a skipped category above the last](bugs/skips-and-the-dense-network.md)
- [The reaction to skips exceeds the limit of an update](bugs/skips-exceed-the-update-limit.md)
- [Three skips among over four other skips had no reaction](bugs/skips-far-apart.md)
- [A user's fifth run in a step replaced her fourth](bugs/skips-fifth-run.md)
- [Three skips in a large batch that closely follows another](bugs/skips-in-a-rapid-large-step.md)
- [Other users' events ended an author's reaction to skips](bugs/skips-in-a-shared-user-table.md)
- [A second run of skips undid the first](bugs/skips-second-run.md)
- [An author's session never ended in a shared user table](bugs/skips-session-of-an-author.md)
- [Many runs among 512 categories delayed an owner](bugs/skips-slow-with-many-categories.md)
- [Large batches of skips stalled a shard's owner](bugs/skips-stall-an-owner.md)
- [Skips of two categories counted as one run](bugs/skips-with-equal-tags.md)
- [Three skips left the rank unchanged with several objectives](bugs/skips-with-several-objectives.md)
- [Batch reads on slow links time out without progress](bugs/slow-batch-reads.md)
- [A slow read of single entries lost its progress](bugs/slow-single-reads.md)
- [The verdict never named a slow storage node](bugs/slow-storage-node-not-named.md)
- [A record that followed its user's deletion was lost by a snapshot and a rewind](bugs/snapshot-deletion-before-hold.md)
- [A snapshot's `model.conf` could be invalid during a change of `feature_defaults`](bugs/snapshot-during-default-change.md)
- [A snapshot under a running consumer trained its window twice after a restore](bugs/snapshot-under-consumer.md)
- [A snapshot after `recover` lacked offsets, and its restore trained a topic twice](bugs/snapshot-without-lost-offsets.md)
- [An old drain request made a restarted storage node read-only](bugs/stale-drain-request.md)
- [A read with `allow_stale` did not wait for its token](bugs/stale-read-ignores-token.md)
- [A degraded verdict after every copy had returned](bugs/stale-repair-mark.md)
- [A stalled `recover` that resumed replaced a live event log](bugs/stalled-repair-resumes.md)
- [Smaller untrue figures of the status page](bugs/status-page-figures.md)
- [A step above the row capacity lost its busiest row](bugs/steps-above-the-row-capacity.md)
- [A stopping trainer gave a shard to the standby with the full disk](bugs/stop-promoted-a-failing-standby.md)
- [Running nodes saw no storage node after a rollback of the metadata](bugs/storage-nodes-after-metadata-rollback.md)
- [File summaries exceeded the memory of a cluster that got disks when it was full](bugs/summaries-exceeded-memory.md)
- [A surplus delimiter shifted a row whose last column is a label](bugs/surplus-delimiter-before-a-label.md)
- [A surplus delimiter in a row that lacks its required last value](bugs/surplus-delimiter-in-an-incomplete-row.md)
- [A surplus delimiter before an empty last column](bugs/surplus-delimiter.md)
- [Simulation tests that had been changed after they failed](bugs/tests-changed-after-failures.md)
- [The nodes took the CPU from the tests that drive them](bugs/tests-starved-by-their-nodes.md)
- [Events under 256 ns apart were not sorted](bugs/timestamps-sorted-as-float64.md)
- [A full budget ends a wait, and refuses no request](bugs/token-waits-during-a-lag.md)
- [An outage of several trainers without disks evicted rows](bugs/trainer-outage-without-disks.md)
- [Events after an interrupted restore or a partial import exceeded the memory](bugs/training-beside-full-segments.md)
- [TLS with the default trust store never started](bugs/trust-store-without-certificate.md)
- [Rollovers of degraded ledgers had no limit](bugs/unbounded-repair-rollovers.md)
- [Four mutations that no test detected](bugs/undetected-mutations.md)
- [An unknown consumer lag was reported as 0](bugs/unknown-consumer-lag.md)
- [An unknown name in `labels` made a Kafka record invalid](bugs/unknown-label-in-a-record.md)
- [A broken link without an observer stopped training or scoring](bugs/unprobed-links.md)
- [Unused Parquet columns were decoded](bugs/unused-parquet-columns-decoded.md)
- [`up` failed for a working cluster with nearly full disks](bugs/up-with-nearly-full-disks.md)
- [`UpdateSources` ignored the limit of sources](bugs/update-sources-limit.md)
- [A valid partitioned directory was refused as rounded](bugs/valid-partitions-refused-as-rounded.md)
- [`consume` made dead letters of records with a new action](bugs/valid-records-became-dead-letters.md)
- [The verdict stayed degraded for minutes after `recover`](bugs/verdict-after-repair.md)
- [The status page kept its verdict while its own node was paused](bugs/verdict-of-a-paused-page.md)
- [The verdict `table_memory_exhausted` on small, nearly full disks](bugs/verdict-of-nearly-full-disks.md)
- [Commands failed for a node whose host name has an underscore](bugs/verify-host-with-underscore.md)
- [`verify` failed on a correct cluster of 1,024 shards](bugs/verify-many-shards.md)
- [`verify` passed without comparing a node that returned meanwhile](bugs/verify-returning-node.md)
- [A worker kept its model settings after a rolling change](bugs/worker-keeps-model-settings.md)
- [After `recover`, a running worker trained events that the repair had declared untrained](bugs/worker-trains-lost-events.md)
