# First copies of dead letters were dropped as repetitions

After 4,096 dead letters of a partition, a model tester added 100 with lower offsets, by a backfill or by creating the topic again. None was trained, and `consume` exited with 0.
Another found that a backfill with `sources --set` also made the earlier dead letters count as another cluster's, and that a skip by `--set` after a restore trained undone ones.

The index had one floor per partition, and `--set` either cleared the spans or extended the last. [Runs and rewound spans](../dead-letters-once.md#runs-and-spans-that-outlive-a-lowered-offset) replace both, from cluster version 2.
A correction in the dead-letter topic itself also counted as a copy; the new header `tuvalu.checksum` now shows that its value has changed.

`SharedDeadLetterTopicTest` has each case. A dead letter grows by about 50 bytes, and a source's state by 9 per span.
