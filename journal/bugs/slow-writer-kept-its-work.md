# A writer on a contended host kept its work

A model tester found it at the peak on many machines. Five of 15 trainers had 0.4 to 1.5 cores of steal, and freshness was 545 ms at p50 and 1,499 at p99.
One trainer needed 84 ms per step instead of 10, and kept its work for 123 s. Another counted as slow, but was cleared for 1.2 s.
During a zone's outage, an ingest node kept its partitions for 25 s while most of its appends timed out.

**Causes.**

- Probes counted waits in ticks of 20 ms, so a round trip of 20 ms instead of 4 was no symptom.
- A storage stall needed every append to fail.
- The missing zone used up the third of the role that could be slow.
- A probation ended after 15 s, or after 3 s beyond that third, although a node without work shows no symptom.
- A slow owner kept its shard for as long as its standby was slow too.

**Fix.** The controller [compares the times of appends and probes](../work-times.md), and derives the spare nodes from the measured CPU load. Probations are longer
under load, and a shard with two slow trainers gets a third.

**Cost.** Heartbeats have two new fields from cluster version 2; version 1 behaves as before. A busy node that has recovered waits for 2 minutes or more for its work,
and the verdict names it meanwhile.

**Tests.** `WithheldCpuTest`, `WorkTimesTest`.
