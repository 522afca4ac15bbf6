# A restarted storage node counted as synchronized too early

Found by `StorageCleanStopIT.entriesThatAreLostAfterACleanStopCannotShortenALedger`, whose second run closed a ledger after 159 of 200 acknowledged entries. The mechanism is in the
released code too; it was not reproduced there.

**Cause.** A node that may have lost entries compares itself with the last entries of the ledger's other nodes, and may deny an entry once it has all of those. BookKeeper's "last entry"
is the last one in its write cache, if that has any. A recovery adds the entries again in order, so the intact node named the entry that the recovery had reached. The damaged node had
just received that one, counted as synchronized, and denied the next, as did the lagging node. The wrong assumption was that the response is a lower bound only because of later appends.

The logs showed it: the damaged node's responses changed from doubt to denial in mid-recovery, although it had fetched nothing.

| Option | Result |
|---|---|
| Compare only ledgers that are not in recovery | Another node's repair also adds early entries. |
| The node returns its highest entry, from the index and from its own adds | **Chosen.** One map update per add, and one index lookup per read of the last entry. |

**Test.** `GuardedLedgerStorageTest.lastEntryIsTheHighestOneAfterARecoveryHasAddedAnEarlierOneAgain`.
