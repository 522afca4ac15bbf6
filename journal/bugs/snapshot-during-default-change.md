# A snapshot's `model.conf` could be invalid during a change of `feature_defaults` (E5)

**Found by** the operator tester, a model: `up` refused the file with "features.history.ttl is set, but the feature uses the rows of clip".

**Cause.** A trainer whose defaults differ from the cluster's gets the cluster's value as a key of every feature, also of one without a table of its own.
The snapshot stored that configuration.

**Fix.** The snapshot omits the table's keys of such features.

**Cost.** None. In an earlier snapshot of this kind, delete the named line from a copy of the file.

**Test.** `SnapshotSourceTest`.
