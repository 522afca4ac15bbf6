# A cluster whose first `up` was interrupted never started (E4)

**Found by** the operator tester, a model: after a signal to the first `up` and a `down`, every later `up` timed out on empty coordinators.

**Cause.** Only a coordinator that `cluster.json` did not list yet got `--create-cluster`, and it is listed before it has joined a quorum.

**Fix.** The file `creating` exists until `up` has seen the cluster ready, and the coordinators get the flag while it does. The flag acts only
if all coordinators are empty.

**Cost.** None.

**Test.** `CommandLineIT.createsTheClusterAfterTheFirstStartWasStoppedBeforeAQuorum`.
