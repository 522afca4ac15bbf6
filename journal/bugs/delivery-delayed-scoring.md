# Steps and snapshots delayed scoring

- **Found by** a model tester, on 60 replicas of four cores.
- **Showed as** a scoring p99 of 99 ms with twice the events, and of 100 to 200 ms for minutes during a zone's loss and return.
- **Cause.** Only thread weights protected scoring. They leave no core idle, and do not apply to the kernel's work for packets. Donors sent snapshots at a fixed rate, whatever their own load.
- **Fix and cost.** See [scoring-priority.md](../scoring-priority.md).
- **Tests.** `ScoringPriorityTest`, `StepPacerTest` and `BacklogMonitorTest`. A quarter of the simulation's seeds overload some replicas among their other faults.
