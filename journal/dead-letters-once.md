# A dead letter is trained once

**Problem.** A `consume` of the dead-letter topic trained every copy, and kills, rebalances and retried writes leave several. An expected-failure test showed it.
The consumer also stored *exclusions* before it wrote a dead letter, so that no successor trained the original. Those needed a fence in the leader, a merge in the consumer,
and a limit of 262,144 at which [all sources could wait forever](bugs/consume-at-the-limit-of-exclusions.md).

**Options.** They were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| An unknown action pauses its partition | One mistyped record stops training. |
| Kafka transactions, so that one copy exists | They do not span the cluster's commit, and old topics keep their copies. |
| Scan the dead-letter topic at each start | Retention can delete the first copy before the second is read. Memory grows with the topic. |
| One source per origin partition, whose offset deduplicates | A dead letter that is invalid again needs two sources to commit together. A bare high-water mark also drops every record that a retried write has reordered. |
| Every identity, in the cluster | A wrong action in 5% of 1M events/s makes 180M in an hour. |
| **The batch lists its rejected records, and the reader stores a window per origin** | Chosen. |

**Design.** The order is reversed: commit first, then write. One compare-and-set on the source's offset decides about every record, so a dead letter exists only for a record that
was not trained, and the leader needs no fence. The list stays until the next batch, and a successor reads those records again. An invalid batch still takes two calls.
A source releases its list without needing further space, which ends the deadlock. Old exclusions are the same list, with offsets that the source has not passed.

The writer has at most 32 records in flight and uses one partition, so first copies are reordered by fewer than 64 positions. The reader lists the latest 4,096 identities, at least 64 per origin,
and keeps a floor for the rest. That state is committed with its offset.

**Wrong guesses.**

- Evicting in arrival order let the floor move back after a reordered chunk. It now takes the lowest offset among the oldest 64.
- The floor first applied to any record with the headers. The runbook has operators produce corrected records with their headers, in any order, and those would have been dropped.
  The header `tuvalu.dead_letter_topic` now shows whether the writer's order holds.
- A duplicate response does not mean that the sender's own list is stored: another consumer can have saved the same range with other actions. The sender reads the source again.

**Tests.** `DeadLetterIT` kills consumers before and after their writes, over two levels of dead letters. `DeadLetterIndexTest` and `PartitionPipelineTest` have the seeded cases.

## Clusters that share the topic

A review found that two clusters on one topic share `TOPIC.invalid`. One trained again what only the other had rejected. The other's higher offsets also raised the floor, so its own
dead letters counted as copies. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| The group in the origin | It ends the loss, but trains a record that both have rejected twice. |
| Only the groups that have a source in the cluster | Clusters may share a group. Kept for dead letters of earlier releases. |
| Only the cluster's own ID | A restored cluster loses its original's dead letters, and a copy has the same ID. Kept for offsets without a span. |
| A default topic per cluster | The same loss after a restore, and existing jobs read `TOPIC.invalid`. |
| **Each source stores which incarnation consumed which offsets** | Chosen. Snapshots and copies inherit exactly the spans before them. |

A batch with a state made a repair remove its source, which would now have hit the first batch after every restart. `state_survives_rewind` exempts a batch that only adds a span.
`SharedDeadLetterTopicTest` has the cases.

## Rewinds of the original topic

A review found that one dead letter could change from foreign to own. After a rewind it is skipped while it lies beyond its source's offset, and it matched the span again
once the original's consumer had passed it. The index then had a floor above the skipped offsets, and discarded their new copies. If the records had become valid, the old dead letters were trained as well.

| Option | Result |
|---|---|
| Store the skipped offsets as holes in the index | More state, and the double training stays |
| Wait until the original's consumer has passed the offset | Blocks while that consumer is stopped, and the double training stays |
| A span per run of a consumer | Rebalances would use up the 64 spans that a restored cluster needs |
| A random ID per span, and a new span after each update of the source | Chosen. A repair changes the incarnation, so it needs no further mark |

`SharedDeadLetterTopicTest.trainsEachRecordOnceAfterARewindOfTheOriginal` covers both failures.

## Runs, and spans that outlive a lowered offset

Model testers found that [first copies were dropped](bugs/dead-letters-below-the-floor.md) whenever a partition's dead letters did not ascend: after a backfill, or in a topic that was created again with older timestamps.
The options were compared by reasoning.

| Option | Verdict |
|---|---|
| The topic's ID in the origin | It leaves the backfill, and a truncation under event times. |
| Ranges of offsets instead of one floor | A skipped range between two dead letters lies inside a range. |
| A floor per span | A repair starts a span and rejects the lost records again, which would train them twice. Each restart of the coordinators would also add an origin per partition. |
| **A floor per run** | Chosen. A run is the spans between two updates of the source, so it is exactly a sequence that ascends. |

Dead letters of earlier releases have the run 0, and keep their floor, so no state is migrated.

`sources --set` to a lower offset cleared the spans, and the next span then claimed all later offsets, also those that were skipped afterwards. The state now keeps the spans beyond the lowered offset. Reading an offset
replaces its span, and passing it without a record attaches the old one again. A restore has no such spans, so the dead letters that it has undone stay undone.
While the source is still below a dead letter, nobody knows whether its original will be read again. The consumer then fails and says so; it used to skip the record.

## Runs of later writers

A model tester found that [a backfill of a dead-letter topic](bugs/dead-letters-lost-in-the-next-topic.md) broke the order of the next one. The options were compared by reasoning; the last two were built.

| Option | Verdict |
|---|---|
| The runs of all writers in the identity | Two groups that read `TOPIC.invalid`, or a rewind of it, would train every record twice. |
| The same, with floors shared only between groups | The rewind would still train twice. |
| A window per combination of runs, from its lowest offset to its floor; a record that any of them covers is a copy | Nothing is trained twice. But a second read of an inner range makes the first run's dead letters there foreign, and its window covered that gap: the unit test lost records. |
| **The same, with a window per adjacent part of a run** | Chosen. The reader finds the part in the spans of each writer's source. A `--skip-to` in a dead-letter topic starts a run, because it also leaves a gap. |

## Uncertain dead letters

Dead letters of cluster version 1 have no run, those of 0.2.0 no checksum, and a removal deletes the spans. [The reader guessed](bugs/uncertain-dead-letters.md) in each case. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Scan the dead-letter topic for an earlier copy | Retention may have deleted it, and it says nothing about a second read of the original. |
| Keep a removed source's spans | A removal exists to free the source, and earlier removals have kept none. |
| Train whatever is new in its span | A repair also starts a span, and rejects trained records again. |
| Fail for every match of a floor without a run | Each late copy after a kill would stop the command. |
| One flag for all causes | After a rewind at cluster version 1, the dead letters below its offset must be trained, and those above it skipped. |
| **Store evidence that proves the ordinary copies, fail otherwise, and take a decision per cause** | Chosen. The evidence is a window per span, or of the first values' checksums. Both are further origins, so format version 1 holds them. |

## Limits

Two limits stay, because the state is bounded: equal corrections that are over 4,096 records apart, and copies that release 0.2.0 spread over several partitions.
