# Dead letters were lost in the next topic, and after a source's removal

A model tester found three cases in which `consume` exited with 0 and had not trained a record.

| Case | Lost | Cause | Fix |
|---|--:|---|---|
| Records were corrected in `TOPIC.invalid`, and were still invalid | 50 of 50 | In the next topic their last checksum matched again, so they had the identity of the uncorrected records. | The identity comes from the earliest writer of the present value. |
| A source was removed, and continued with `--skip-to` | 50 of 50 | The skip began a span at offset 0, which no earlier dead letter matched. | The skip of an absent source stores no span, so the cluster's ID decides. A source that a restore has set to 0 still gets one, so undone dead letters stay undone. |
| A backfill of `TOPIC.invalid`, whose records were still invalid | 500 of 5,000 | The next topic has the order of its latest writer, but the floor was per run of the earliest. | [A window per run of the later writers](../dead-letters-once.md#runs-of-later-writers), from cluster version 2. |

`SharedDeadLetterTopicTest` has each case, and the second reads that must not train a record twice. An origin in a second or later dead-letter topic grows by up to 20 bytes, and each further run adds one.

A removal deletes the spans. So if a record was read again after a rewind, and its source is removed later, its obsolete dead letter now counts as the cluster's own after the skip too, as it did before the skip.
