# Two clusters in one Kafka group disturbed each other

- **Found by** the clients tester, a model, by reading. Two real clusters showed both faults.
- **Symptoms:** After one cluster had lost its offset, `consume` logged a warning and trained the topic again. And while one cluster was down, a new consumer of the other got no partition for over a minute.
- **Causes:** Kafka keeps one commit per group and partition, so the other cluster had overwritten the proof of the loss. A consumer that waits for its cluster does not poll, and a rebalance waits for it for `max.poll.interval.ms`, by default 5 minutes.
- **Fix:** Each commit's metadata carries the offsets of the group's other clusters, which the consumer reads first. `max.poll.interval.ms` defaults to 15 s, so a waiting consumer leaves the group, and joins again when its cluster responds. No record depends on the membership. A stopping consumer saves its batches even if it has left.
- **Cost and limits:** One more request to Kafka per second. Each wait of over 15 s causes two rebalances. Kafka has no conditional commit, so a cluster's first commit can be overwritten until its next, a second later. The metadata holds the latest 33 clusters, and a consumer of release 0.2.0 erases it.
- **Test:** `SharedGroupTest`. For the rebalance it checks only the setting.
