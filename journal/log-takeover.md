# Taking over, rolling and reading a log

## Problem

A failover has 3 s, of which failure detection uses 1 s, so a takeover must be short. A rollover must not pause appends,
and must not need ZooKeeper at the moment of the switch. Readers must find an offset without fencing the writer.

All figures come from the simulator, not from BookKeeper.

## Takeover

| Option | Sequential store calls, one open ledger | Outcome |
|---|---|---|
| Read, claim, recover, create, header, list | 6 (counted) | Not built |
| Create the ledger and append its header while recovery runs | 5 (`takesOverInFiveSequentialRoundTrips`) | Chosen |
| Also omit the claim | 4 (counted) | Rejected: after a stale read, a node with an old epoch would fence the current writer, and a rollover could defeat the final compare-and-set repeatedly |

Recovery is one call here but several round trips inside BookKeeper, so the overlap should hide both the creation and
the header there. It requires a header that does not contain the ledger's first offset.

The first design stored a writer ID in the metadata to resolve a compare-and-set with an unknown outcome. It is not
needed: the writer repeats the same write until the next version either equals its bytes or does not.

The two open ledgers are recovered oldest first. The check against forgotten fences relies on that order: an append that
succeeded on the older ledger then also proves that the newer one was not fenced at that time.

## Reading

Caching the ledger list is unsafe for its open ledger. That ledger can hold an entry that recovery discards, and the next
ledger then reuses the offset. A cached list is therefore trusted for an open ledger only up to the committed end that
the caller knew before the list was read. Closed ledgers need no metadata read.

Between the listing of a new ledger and the recorded close of the previous one, the list does not say where the previous
one ends. A reader of the newest offsets retries for 500 ms and then fails. Storing the first offset inside the new
ledger would avoid that, but the reader would have to read an entry that it does not know to be committed.

## Checkpoint verification

A commit compares each closed ledger's stored length with the entries written. It does not read the data back, which
would double the checkpoint traffic on the storage nodes; entry checksums are verified when a checkpoint is restored.

## Do the tests detect a broken rule?

Each rule was removed from the source in turn, and the module's tests were run with 200 seeds.

| Defect | Scripted test that fails | First failing seed |
|---|---|---|
| Recover only the last ledger | `recoversBothOpenLedgersOldestFirst` | 8 |
| Roll over before the previous ledger is closed | `listsNoThirdLedgerUntilThePreviousOneIsClosed` | 1 |
| Switch ledgers with appends in flight | `switchesLedgerOnlyAfterEveryAppendIsAcknowledged` | 41 |
| No check for a forgotten fence | `acknowledgesNothingAfterForgottenFence` | 2 |
| Read the sealed head from a possibly stale list | `reportsNoSealedHeadFromStaleMetadata` | 0 |
| Collect a ledger whose label is the current version | `keepsLedgerWhoseListingCanStillTakeEffect` | 9 |
| Delete ledgers before their removal is stored | `deletesNoLedgerUntilItsRemovalIsStored` | 1 |
| Trust a cached open ledger | `doesNotReadReusedOffsetFromCachedOpenLedger` | 0 |
| Delete a checkpoint after its commit failed | `deletesNeitherCheckpointWhileTheCommitCanStillTakeEffect` | none |
| Delete the previous checkpoint after a failed commit | the same | none |
| Let a checkpoint's oldest version decrease | `refusesDecreasingOldestVersion` | none |

The seeded runs missed the three checkpoint defects, so the scripted tests are necessary. A final read of the checkpoint
was added to each seeded run afterwards; the table was not measured again. The unmodified code passes 4,000 seeds:

    mvn -pl modules/log -am verify -Dtest=LogSimulationTest -Dseeds=4000

## Limits

- The fence check assumes that a storage node takes over 1 s to restart, counted from the last append that succeeded. It
  does not cover a node that is fenced, restarts and forgets while the same recovery has yet to reach a second node.
- The size of a recovered ledger is estimated from the ledger before it, because recovery returns only a length. A
  backlog budget can be wrong by one ledger per takeover until that ledger is truncated.
