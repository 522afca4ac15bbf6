# Concurrent test groups

`.ci/run` grew from 930 s to 1,653 s on 32 cores. Maven starts a module only after the tests of its dependencies, so the
storage tests, the simulation (2,048 seeds of 3.6 CPU-seconds) and the acceptance tests ran in series, and the history
checker followed. The acceptance classes started in directory order, so a class of several minutes could start last.

`./test` now builds once, and runs the test goals in three Maven processes that compile nothing. The critical path is the
build, the history checker and the acceptance tests.

| Other option | Result |
|---|---|
| The history checker beside the acceptance tests | Not tried: it needs 60 GB, and enforces limits of 1 to 3 s. |
| The installation test beside the build | Not tried: its second demo would select its ports, which it does not reserve, while the first acceptance clusters do. |
| The Parallel collector for the simulation | 404 CPU-seconds for 40 seeds, with JFR enabled, against 413 with G1; one run each at a load of 90. Not kept. |
| Optimizing the simulator | The JFR profile is flat: 15% in the controller's evaluation of nodes, 10% in the reference and the invariants at commits, 9% in the event queue, and no method above 5%. |

The installation test used to run beside the history checker. Its build starved the checker's four clusters: trainers that had all been killed needed 45 s to become ready,
and were still training that backlog when the next fault began. A batch took 5.9 s to become visible, 3.7 s of them before that fault, against a limit of 3 s.
The storage tests could still be running then too. The checker now runs first, with the same limits and schedules.
Eight forks of storage tests beside the acceptance tests also raised the load average to 550, at which a ledger with the largest entry was not recovered within 10 s. There are now five.

With `log.retention` in the simulation's seeds, a full run exhausted 128 GB of memory and stalled for four minutes. Two simulation forks had grown to their limit of 12 GB, although one had only 2.3 GB of live objects,
and an acceptance fork without a limit had 7.5 GB. The limits are now 6 and 4 GB.

Wrong guess: `-DskipTests` would skip the tests on real processes. Failsafe 3.6 needs `-DskipITs`.

## Stage times of an earlier, smaller suite

One run each, at a load of 40 to 150 from other work, with the dependencies downloaded. Two cores were selected with `taskset`.

| Stage | Contents | 32 cores | 2 cores |
|---|---|--:|--:|
| `scripts/install-tools` | Linters, Chromium, `grpcurl` and `promtool` | 10 s | 15 s |
| `check_scripts` | Lint of the shell scripts, Python, the status page and the alert rules | 9 s | 12 s |
| `./test` | Java lint, unit tests, simulation and tests on real processes | 263 s | 41 min |
| `scripts/test-history` | The history checker in each serving topology | 147 s | 22 min |
| `scripts/test-installation` | The demo from a fresh clone and from the release archive | 66 s | 5 min |
