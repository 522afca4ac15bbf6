# Rolling upgrades

## Problem

A tester upgraded 3M rows under load, and had 47 s without scores. A single canary storage node rewrote `/storage-members` in its new format, after which the
old release could not start. Every writer used the newest format constant, and the handshake and the bookies' authentication required equal versions.

## Where the version lives

| Option | Result |
|---|---|
| In `/settings`, which every node reads at its start | No running node follows it, and it knows no members. |
| A znode of its own, in which each process registers by compare-and-set | Joining and finalizing exclude each other exactly. But it is a second list of members, with its own removal, its own rollback and its own distribution to replicas. |
| In the placement (chosen) | The members, missing ones included, the compare-and-set and the distribution exist. Storage nodes read it through two field numbers that never change. |

The first draft raised the version in one placement. That has a race: a node is rolled back while the controller still has its earlier process's heartbeat, and then meets
new formats. It also let a writer store new data before any storage disk knew the version, so a restore of the coordinators could have lowered it. Two steps close both:
*finalized* refuses old releases, and *active* follows when every running node has reported that. With real processes, the steps were 1.9 s apart.

A finalization travels in heartbeats, like a removal. Unlike a removal it expires after a second. Otherwise a refused request would take effect days later, when the last node is upgraded.

## What does not negotiate

A range in the handshake was planned and dropped. The cluster version already decides who may run, and a refusal by the controller can give the reason and exit with 2,
which a failed handshake cannot. BookKeeper has one authentication name per process, so that name cannot change during an upgrade either. Both are now constants.

A paused node of the old release that an operator removes can resume after the finalization, and runs until its next heartbeat is answered. Stored formats
protect themselves with their versions, but a new field of a message does not, so [its peers refuse it](bugs/removed-node-after-finalization.md).

A storage node must not change the metadata of a cluster from before versions, so it waits until the placement has one. The controller writes a plan only with a reliable view,
which it never has while only coordinators and storage nodes run. A coordinator therefore adds the version to an old placement as soon as it reads it.

## Result

One run of the upgrade between two builds had 35 restarts, on 32 cores with a load average of about 130. The Java client made 1.2M event calls and 126,000 scoring calls, and none failed. The longest
acknowledgement took 0.85 s, the longest scoring call 0.1 s, and the longest event 2.1 s until a score reflected it. The history had no violation.

## Catching an ungated change

| Option | Result |
|---|---|
| Build the previous release in CI, and run both | The real proof, but it takes 15 minutes, so it is `scripts/test-upgrade`. |
| Golden bytes of each codec | Exact, but there are about 80 files with hand-written layouts, and a new one would have no test. |
| Golden bytes of a simulated run | Steps contain clocks, so every change of a timing would change them. |
| A list of every field and call, and a hash of each hand-written file (chosen) | It finds every change, also harmless ones. The simulation at the earlier version then verifies the gates of fields and calls. |

The hash cannot tell a refactoring from a new layout. It only forces a decision, and the run with two builds.
