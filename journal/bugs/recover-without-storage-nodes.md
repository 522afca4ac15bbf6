# `recover` discarded an intact fingerprint checkpoint while the storage nodes were down

**Found by** a developer, a model, from the code, and reproduced on real processes. After a restore of the coordinators, no service manager restarted the storage nodes.
`recover --accept-loss` failed after 60 s. Once they ran, its repetition reported the fingerprints of 453 entries as lost, and the partition refused every batch.

**Cause.** After a rollback, the repair ignored the timeout of its wait for the storage nodes. It found nothing readable and reset the checkpoint, which needs only the coordinators.

**Fix.** Every repair fails before its first change of data unless three storage nodes are writable, and each that has refused the metadata has started.

**Cost.** A node that loses its disk after its refusal must be started on an empty directory before the repair can continue.

**Test.** `StorageAdmissionTest`.
