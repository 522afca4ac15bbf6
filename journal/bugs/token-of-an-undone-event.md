# A token counted as reflected after a restore had undone its event

- **Found by** testers, which are models. After a restore, a read had `token_reflected: true` and `present: false`. A copy of a cluster's directory answered the same for a later token of its original.
- **Cause:** A copy compared only its watermarks with the token, and a restore keeps those.
- **Fix:** The beginning and the finish of a restore name the offsets between the snapshot's cut and a barrier, and every step stores them. A token with an offset in that range is not reflected. The read waits as before.
  A snapshot has the ranges of its own time, so restoring a later one revives its tokens. A snapshot of another cluster, or without a cut, undoes every earlier token. The fix needs cluster version 2.
- **Cost:** After a restore, each step has two or four more offsets per partition. Only the latest range is exact: the earlier ones are merged, with the valid tokens between them.
  A barrier from the range is not reflected even if no event was undone. Neither is a token that inherits an undone offset through `previous_token` or a merge, until that partition has a later one.
- **Limits:** A later offset of the same partition hides an undone one in a merged token. An event that a running restore overwrites counts as reflected until its finish.
- **Tests:** `RestoredTokensTest`.
- **A regression,** suspected by a tester: `replay` and `import` waited until their timeout for a token that a concurrent restore had undone. After each failed check, they now also check a new barrier,
  so `import` reaches its error about the restore. That can delay the end of a wait behind a backlog by about 2 s. Test: `VisibilityTest`.

| Rejected option | Finding |
|---|---|
| A new tag after each restore or copy | Every stored token would stop being reflected, also those whose events the snapshot has. |
| The shards' own watermarks as the range's end | They can pass a barrier that is taken after the restore has finished, which would never be reflected. |

## Open: the retry of an undone batch

A tester retried three undone batches. Each was a duplicate with the end of the log as its offset, which is above the undone range, so its token was reflected without the batch.
The set has only a second per fingerprint, and cannot tell on which side of the cut an original was. These options were checked against the code, and none was built.
`RestoredTokensTest.retryOfAnUndoneBatchIsNotReflectedWithoutItsEvent` shows the fault.

| Option | Finding |
|---|---|
| An undone offset for each duplicate from before the restore | The retries of the snapshot's own batches would never be reflected. The checkpoint would need the restore's second and offset. |
| Replace the set by that of the snapshot, so the retry is trained | It is exact. But the log has no record that removes fingerprints, a checkpoint copies segments while entries are applied, and batches arrive during the restore. |
| An offset beside each fingerprint | A fifth or more of additional heap, and the original's offset is unknown for every stored fingerprint. |

## Open: a copy of a cluster

No fix was built. A copy has every byte of its original, so only the token can tell them apart, by the incarnation that issued it. That changes with each restart of the coordinators, so every node would need all earlier
incarnations and the offsets at which they ended. The released client refuses any further field in a token, and its merge drops the events of a token with another tag, so the incarnation would have to be in the offsets' high bits.
`RestoredTokensTest.copyOfAClusterDoesNotReflectALaterTokenOfItsOriginal` shows the fault.
