# Checkpoints kept an attachment that was lost

**Found by** a model, by reading, and shown with a deleted ledger.

**Cause.** A checkpoint listed the ledger of an unchanged attachment without reading it. After the loss of all its copies every later checkpoint was incomplete, although the owner had the rows.

**Fix.** The writer reads the attachment's last fragment. If that fails, so does the checkpoint, and the next one retains nothing.

**Cost.** One read of up to 2 MiB per retained attachment, and a complete checkpoint after a failed read. Damage to every copy of an earlier fragment alone is still found only by `recover`.

**Test.** `CheckpointStoreTest.writesAnAttachmentAgainOnceItsLedgerIsLost`.
