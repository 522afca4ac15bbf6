# Swipes counted in the wrong order

- **Found by** three testers, all models, on real processes. Up to 45% of the users had no demotion after three skips, or kept one after a like.
- **Causes:** The time of a swipe was an estimate of the controller's clock. A one-way delay of 60 ms made it 30 ms late. After a restart, leaders and owners had no estimate and used their uptime.
  A history could not insert a swipe behind a gap of over 9 minutes, which an outage of the trainers creates.
- **Fix:** From cluster version 2, [leaders prove the order](../swipe-order.md) before they acknowledge, and histories store whole times. Until an upgrade is finalized, the old order applies.
- **Cost:** See that entry.
- **Tests:** `SwipeOrderTest`, `SkipHistoryTest`, and the invariant `SwipeOrder` in every simulation.
