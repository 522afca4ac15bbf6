# `recover` with log retention

When `log.retention` was added, the recovery tests and the simulator got `log.retention=0s`, so `recover` never ran with the default. Reading the
code showed four defects. The costs below are computed, and were not measured.

| Defect | Change |
|---|---|
| An inspection read every entry of every log: about 75 GB for 15 minutes at 1M events/s, and twice for a repair. | A scan starts at the ledger that a checkpoint or a shard still needs. Of each earlier one, the *history*, it reads the last entry. |
| One lost entry, however old, made the repair copy everything after it while the logs were locked. | The history is truncated after its last lost ledger. |
| Lost retained checkpoints and steps were no finding, and stayed listed until they expired. | They are reported, and the shard's retained checkpoints are released. Its next owner truncates the log. |
| The loss of the committed checkpoint lost the shard's rows, and the repair deleted a retained checkpoint that had them. | The newest intact retained checkpoint replaces it, if its steps reach the lost one. |

A scan also ignored its lost fragments if the checkpoint's metadata had changed meanwhile, which a release of a retained checkpoint does. It now compares the ledgers.

| Option for the history | Verdict |
|---|---|
| Read all of it | It finds every corrupt entry, but the time of an outage grows with `log.retention`. |
| Read none of it, and discard it at every repair | The loss of only the history would be "Nothing is lost" beside a degraded verdict, and an intact follower would stop. |
| Store the shard again when its history is lost | The least code, but every replica would load a shard whose state is intact. |
| **Read each ledger's last entry** | Chosen. The loss of disks takes a ledger's end. A corrupt entry elsewhere fails only the rollback or follower that reads it. |

A shard without a usable checkpoint or trainer still reads its whole delta log, and a partition without its fingerprints its whole event log, because the history may restore them.
