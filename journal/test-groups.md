# Concurrent test groups

`.ci/run` grew from 930 s to 1,653 s on 32 cores. Maven starts a module only after the tests of its dependencies, so the
storage tests, the simulation (2,048 seeds of 3.6 CPU-seconds) and the acceptance tests ran in series, and the history
checker followed. The acceptance classes started in directory order, so a class of several minutes could start last.

`./test` now builds once, and runs the test goals in three Maven processes that compile nothing. The critical path is the
build, the acceptance tests and the history checker, which [has since been moved behind all groups](test-races.md).

| Other option | Result |
|---|---|
| The history checker beside the acceptance tests | Not tried: it needs 60 GB, and enforces limits of 1 to 3 s. |
| The installation test beside the build | Not tried: its second demo would select its ports, which it does not reserve, while the first acceptance clusters do. |
| The Parallel collector for the simulation | 404 CPU-seconds for 40 seeds, with JFR enabled, against 413 with G1; one run each at a load of 90. Not kept. |
| Optimizing the simulator | The JFR profile is flat: 15% in the controller's evaluation of nodes, 10% in the reference and the invariants at commits, 9% in the event queue, and no method above 5%. |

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
