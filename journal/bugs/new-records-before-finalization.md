# Two fixes could stop the previous release before finalization

**Found by** a model, by reading, before any release had them.

- Ingest accepted a dense network of format 6 in `SendOperation` at cluster version 1. Old nodes cannot decode the resulting step. `tuvalu restore` never sends one. Ingest now refuses it until version 2.
- The reserve of fingerprints filled a partition to 105% of its limit, and the previous release refuses deletions from 101%. At version 1 the reserve now ends at the limit, so it helps only batches of under 100 events.

**Test.** `FirstClusterVersionTest`. Both cases fail without the changes.
