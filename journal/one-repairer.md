# One repairer for the ledgers

**Problem.** BookKeeper's auto-recovery rebuilt the copies of absent nodes, and `PlacementRepair` those of replaced disks, shared machines and lost zones.
Auto-recovery fences an open ledger whether or not its writer can create another, so the second repairer [stopped it](bugs/fence-without-a-spare-node.md) by polling.
That poll ran on the thread that copies, and [came too late](bugs/fence-during-a-long-repair.md).

| Option | Assessment |
|---|---|
| Poll on a thread of its own | Not built. The stop still races with the fence, and the other faults of auto-recovery remain: [stale marks](bugs/stale-repair-mark.md), a new auditor that ignores the delay, and a recovery that [fails after restarts](bugs/drain-after-restarts.md). |
| Only auto-recovery | Not built. It cannot spread copies over zones or machines, and finds no target while a zone is gone. |
| **Only `PlacementRepair`** | Chosen. It already had the timers, the copy and a check at the fence. It needed one rule: an absent copy moves once its node has been away for `storage.repair_delay`, or is no member. |

Three things that auto-recovery did had to be kept:

- It acted at once when two nodes were lost. Now a ledger with one running copy waits for a tenth of the delay. Without any wait, `FailedFlushDamageIT` had a copy moved while two nodes restarted.
- It rebuilt the earlier ensembles of an open ledger without a fence. Now a writer leaves a ledger whose ensemble has changed.
- Its marks were the verdict's count for a missing node. The audits now count those ledgers, and the marks matter only on external bookies.

**Wrong guess.** I first made a lost copy part of `isMisplaced`. `ZonePlacementTest` relies on a relocation for each misplaced ensemble of members, so the audit asks separately.

**Second wrong guess.** I expected that a target that is registered but cannot copy would only delay its ledgers. It [blocked their rebuild](bugs/rebuild-with-a-target-that-cannot-copy.md),
because the target follows from a hash, where auto-recovery retried at random.

**Cost.** Each such target delays a ledger by about 30 s.
A rebuild can begin up to two audits, or 10 s, after the delay. The rate limit is the same 32 MiB/s per node; the rate itself was not measured.
