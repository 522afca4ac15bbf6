# After a repair, the retry of a lost batch was acknowledged and never trained (K7)

Listed by a model from the documents, and shown by the storage tester, a model. Every copy of an untrained batch was corrupt. After `recover --accept-loss` its retry
got `duplicate: true`, and its row stayed absent.

**Cause.** The fingerprint checkpoint outlived the entry, and the repair left it as it was.

**Fix.** `FingerprintRepair` stores an edited checkpoint before it replaces the log. A fingerprint has no offset, so the repair sorts them by the batches that it can still name, from
surviving entries and from a running ingest node's summaries of the last 2,000 entries:

| The batch | Its retry |
|---|---|
| Survives, or every shard has trained it | Is a duplicate |
| Is lost, and no shard has trained it | Is trained. Its source's offset returns to its start. |
| Is lost for some shards, or may be in a lost entry that nobody can name | Is refused with the reason, for one more retry horizon |

The refused fingerprints get a second of their own in the set, so they need no extra memory. Dropping them instead would train the surviving part twice.

**Cost.** Without a summary, retries of batches that were trained and truncated are refused too. The repair holds a partition's fingerprints in memory, up to three times.

**Second fix.** A source's offset still skipped lost records that some shard had trained, or that no ingest node remembered. `SourceEditor` removes such a source, unless a surviving batch
ends at its offset, and the report names it. The gaps before a surviving batch are reported, also those that lie before the log's start. After the loss of an unknown entry, idle sources are
removed too, and their consumers need `--skip-to`.

The second storage tester, a model, read that the refusal was `INVALID_ARGUMENT`, which says that nothing was saved. It is `DATA_LOSS`, also for a deletion whose announcement is intact, which
had been told to retry. An uncertain ordering marker was refused as well, which kept `DeletionCompleter` from finishing for a retry horizon; it is appended again.

**Tests.** `FingerprintEditorTest` and `UnknownLostEntryTest`.
