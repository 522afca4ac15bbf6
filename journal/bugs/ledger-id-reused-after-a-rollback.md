# A ledger had another log's entries after a rollback of the metadata (V4)

**Found by** a tester of the recent fixes, a model. The only surviving coordinator had been cut off for 45 s. In one run of two, `recover --accept-loss` then failed
with `Corrupt step`, as did every repetition, and the logs stayed locked.

**Cause.** A storage node moves the ID generator past its ledgers only when it starts. A running one notices older metadata within half a second, but in that time
running writers created ledgers with IDs that it still held, and listed them in their logs.

**Fix.** Before a writer gets a new ledger, its bookies are asked for their last entry of that ID. If one has an entry, the creation fails and the next attempt has another ID.
Locking the logs earlier is impossible, because the lock needs the quorum whose return starts the race.

**Cost.** One more round trip to two of three bookies for each new ledger, so for each takeover, rollover and checkpoint.

**Remainder, [fixed later](ledger-id-on-the-slowest-node.md).** With over three storage nodes, the old entries can be on the new ledger's slowest bookie alone, for which the check [waits only briefly](ledger-id-check-without-responses.md).

**Test.** `StoreContractIT.newLedgerNeverHasTheEntriesOfAForgottenOne`.
