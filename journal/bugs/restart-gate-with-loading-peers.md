# A restarted trainer passed its probe while shards had one copy

- **Found by** `RollingRestartTest`, after an unrelated change had shifted the simulation's random draws. The earlier code fails the same scenario at other seeds, such as 3, 5 and 7.
- **Showed as** a successful `/readyz` on one of three trainers after 25 s of downtime, while two shards had only their owner's copy. A rolling restart would have stopped that owner next.
- **Cause.** Both other trainers were loading standbys in place of the missing ones, so neither was ready. `RestartGate` took that for the end of an outage, and opened at once.
- **Fix.** Trainers that hold every shard between them count as working, ready or not.
- **Test.** `RollingRestartTest.nextNodeCanStopOnceTheProbeSucceeds` failed before the fix. The scenario now passes at seeds 1 to 30.
- **Cost.** Such a trainer's probe fails until every shard has two copies again.
