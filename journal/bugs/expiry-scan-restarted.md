# Each owner restarted the expiry scan (H2, R4, T7)

Three testers, all models, moved a shard between its trainers more often than one cycle of the scan. About half of the rows never expired.

**Cause.** The cursor was a field of the step's encoder, and began at 0 after each takeover, failed append or change of a shared setting.

**Fix.** Each step stores the cursor, its unused credit and its clock (`ExpiryScan`, step format 3), and the next step continues from there. A step of
an older format has none, so the first new step starts a scan of the whole table, which also removes the rows that the bug has left.

A cursor derived from the clock would need no format change. I did not use it, because it skips rows when the table grows, or when the limit of
tombstones holds the scan back during a takeover.

**Cost.** About 20 bytes per step, and older releases cannot read the new steps.

**Test.** The simulation's `ExpiryTest.everyRowExpiresOnTimeWhileTheOwnersChangeMoreOftenThanAScanCompletes`.
