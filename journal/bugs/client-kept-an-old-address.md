# The Java client kept a restarted node's old IP address

- **Found by** a model tester. In a rolling restart in which each node kept its name and got a new address, 124 of 1,023 scoring calls failed. A replica was first used 16 to 31 s after its `/readyz`.
- **Cause.** The closing connection made gRPC resolve the name while it still had the old address. gRPC's resolver and the JVM each kept that for 30 s.
- **Fix.** `HostResolver` resolves every host name, and again after each failed connection or call. The JVM's cache distinguishes letter case and DNS does not, so each second has its own spelling of the name.
  That also limits a process to one lookup per name and second. A failed lookup falls back to the original spelling, and then to the latest addresses.
- **Rejected.** Setting the JVM's cache time changes the whole application, and has no effect after its first lookup. Netty's DNS client ignores the system's other sources of names.
  An address in the topology can be wrong behind NAT, and covers neither seed URLs nor `NodeClient`.
- **Result.** The tester's scenario had 0 failed calls of 3,358, and used the replicas 0.6 and 0.2 s after `/readyz` (one run).
- **Cost.** One lookup per second for a node whose calls fail.
- **Limits.** A cache in the DNS server still applies. An old address that drops packets is left at the first timeout of a call, 5 s by default.
  With musl, whose `/etc/hosts` distinguishes case, a name that is both there and in DNS gets the address from DNS after a failure.
- **Tests.** `TuvaluClientTest.returnsToAReplicaThatRestartsWithAnotherAddress` and `.leavesAnOldAddressThatDoesNotRespond`; both fail without the fix. Their resolver now ignores case, as DNS does.
