# Replicas refused reads while the trainers returned

**Found by** the history checker, in one of two runs of its schedule with `kill-all-trainer`. 43 of 5,529 reads failed with `STALE`, about 41 s after the kill, when the trainers had restarted. The five that the report lists ended within 30 ms of each other.

**Cause.** Unknown. A second earlier, the controller had omitted one restarted trainer as timed out, and several ledgers were fenced. It is not known whether the previous release has this too.

**Still open.** No fix was tried, and no deterministic test shows it.
