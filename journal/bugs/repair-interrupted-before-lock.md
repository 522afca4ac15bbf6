# A repair that ended before it had locked the logs was forgotten

**Found by** a model, by reading.

**Cause.** Only the locks showed an interrupted repair, and the command can set them only after the coordinators have formed their quorum. A rerun found a quorum and no lock, so it trusted metadata that might lack its last changes.

**Fix.** A coordinator that joins a quorum after an accepted loss stores the repair's epoch. The command stores its own before it unlocks, and replaces everything while the coordinators' is higher.
Two epochs, in place of a flag, keep a coordinator's late write from undoing a finished repair.

**Cost.** Two znodes. The record is lost if every such coordinator also dies between joining the quorum and that write.

**Test.** `MetadataRollbacksTest.acceptedLossIsUnrepairedUntilARepairCoversItsEpoch`.
