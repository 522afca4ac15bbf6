# `SendEvents` accepted the names of pseudo-sources

**Found by** a model that read the code. A batch could name `#hold/x`, `#fingerprints-lost` or a marker of unknown offsets as its source.
By reading, the stored name then counts as a snapshot's hold or as the record of a repair, which otherwise takes a token of the scope `admin`.

**Cause.** `RequestValidator` refused only placeholders.

**Fix.** It refuses every name that the cluster interprets. Other names that begin with `#` are documented as reserved too, but stay accepted, so that a connector with such a name keeps its offset.

**Cost.** Such a batch gets `INVALID_ARGUMENT`.

**Test.** `SourceOffsetsTest.refusesABatchWithAReservedSourceName`.
