# Features that are kept for a later release

Commit `252d8ca5` holds work that CI refused twice, as one change of 612 files on top of `5f1c16d4`. Its child reverts it, because release 0.3.0 only fixes bugs.
`git show 252d8ca5:PATH` reads a file, and its `journal/` has an entry for each item below. It changes formats at cluster version 1, so each change needs a gate before it returns.

| Kind | Contents |
|---|---|
| Features | `tuvalu follow`, `tuvalu rollback` with `log.retention`, `tuvalu schema --apply`, the verdict `labels_changed`, `require_dense`, and a Python package |
| Speed | One write per entry on storage nodes, smaller steps, eight batches in flight, a queue of training stages, an index of the undo log, admission of scoring requests by their wait, and slower donors |
| Manual | A rewrite from 54,700 to 30,700 words |

## Its open bugs

- After `recover` has reported a lost rollback, `rollback --allow-incomplete` stalled for 300 s in one of two runs of `MetadataRecoveryIT`. The cause is unknown.
- `recover` checks only the last entry of a ledger that retention keeps, and does not rebuild a shard from a retained checkpoint.
- Training pauses during a rollback, which needs over 512 MB of heap at 50M rows. Retention keeps a deleted ID on disk for longer.
- With its overload control, unbatched gRPC calls wait twice as long as without.

## Its fixes of bugs that `5f1c16d4` also has

| Bug | State |
|---|---|
| [Nodes used BookKeeper's log configuration](bugs/log-configuration-of-a-library.md) | Ported |
| [A coordinator took its own disk for a foreign one](bugs/foreign-disk-during-a-snapshot.md) | Ported |
| [A storage node failed on its own registration](bugs/repeated-bookie-registration.md) | Ported |
| [`consume` created a number's deleted rows again](bugs/consume-recreates-numeric-rows.md) | Ported |
| An emptied storage node was ready too early | Replaced by the count of complete copies |

## The history checker's failure under load

The check that failed was the time limit `visibility`, and no safety check: 5.9 s against 3 s. The installation test's build ran beside the checker, and trainers that had been killed
needed 45 s to become ready. They were still training that backlog at the next fault, and 3.7 s of the 5.9 preceded it. The checker [now runs alone](test-races.md).
