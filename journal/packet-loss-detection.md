# Detecting a node that loses packets

`SlowNodeTest` gives an ingest node 5% packet loss at 125 batches/s, and expects it to lose its partitions within 3 s. It
passed for its one seed by chance: the node lost about as many packets per second as the threshold required.

| Loss term of the node's delay | Traffic | Seeds that missed 3 s |
|---|---|--:|
| 1.5 ms per loss per second, over one heartbeat interval | Round-robin | 3 of 20 |
| 2 ms, over three intervals | Round-robin | 1 of 100 |
| 2.5 ms, over three intervals | The routing client, which needs fewer packets | 2 of 20 |
| **The larger of 1.5 ms per loss per second and 10 ms per percent of loss, over three intervals** | The routing client | 0 of 60 |

Raising the weight was the wrong direction: five losses per second harm a node that sends 200 packets per second, and not one
that sends 50,000. The ratio detects the first without becoming more sensitive for the second. The average spans less than
half of the detector's 1.5 s, so one burst still cannot move the median.
