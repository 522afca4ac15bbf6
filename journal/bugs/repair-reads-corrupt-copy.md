# `recover` kept reading a trainer's corrupt dormant file

**Found by** the core tester, a model, on real processes. Every run failed and left the logs locked, although a second trainer had the same version intact. Nothing was lost.

**Cause.** The command read only the first trainer with the highest version. A follower discards a damaged copy at its next step, and none comes during a repair.

**Fix.** Each chunk comes from the first trainer of that version that can send it, and the error names the trainers. A damaged copy is not ignored, because that would give up a last copy without the operator's decision.

**Cost.** A trainer that stops responding during the repair delays each remaining chunk by a timeout.

**Test.** `TrainerCopyTest`.
