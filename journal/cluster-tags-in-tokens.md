# Tokens name their cluster

**Problem.** A token was only a list of offsets. An older cluster with longer logs therefore reported a newer cluster's token as reflected, which
an A/B test or a cut-over meets at once. A tester (a model) showed it on two real clusters.

| Option | Result |
|---|---|
| A format version 2 with the cluster's ID | Rejected after reading the released Java client: `EventSender` parses every token and refuses any version but 1, so each acknowledgement would have failed. |
| Start each cluster's offsets at a random base | Rejected. It cannot help existing clusters, and a token with lower offsets is still covered. |
| Tag and untag in the public server alone | Rejected. The simulation bypasses that server, and each request would decode its token once more. |
| **The tag as an entry for partition 256, in version 1** | Chosen. No cluster has that partition. The released client parses it, and its merge keeps it. If that client merges tokens of two clusters, it keeps one tag and the larger offsets, which can only delay `token_reflected`. A released server refuses it as an unknown partition. A token grows by 10 bytes. |

Stored tokens have no tag and must stay valid. Accepting every untagged token would have left the fault in the most likely case, a move from a
cluster of 0.2.0 to a new one. The fixed settings of a new cluster therefore record that all of its tokens are tagged. Two clusters that were both
created by 0.2.0 still accept each other's *old* tokens, and a copy of a cluster's disks shares its tag. Nothing in those tokens distinguishes them.

A foreign `min_token` is replaced by an offset that no log reaches, with no wait. Peers and scorers needed no change for that.

**Wrong guess.** I expected only the token tests to change. Over a hundred simulation cases failed, because the reference model builds tokens from the committed logs, without a tag.
