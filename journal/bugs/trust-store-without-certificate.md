# TLS with the default trust store never started (X10)

Found by the stress tester, a model. With a key store from `keytool -genkeypair` and no `security.tls.trust_store`, every node kept running and `up` timed out.

**Cause.** The start checked the store with the JDK's factory, which also trusts the certificate of a key entry. ZooKeeper trusts only trusted-certificate entries.

**Fix.** A process that uses ZooKeeper refuses a trust store without such an entry, and names the key and the `keytool` command. Deriving trust from the key's
chain was rejected: its own certificate covers no other node's, and its issuer may be a public authority that the operator never meant to trust.

**Cost.** An operator must add a trusted-certificate entry to such a store.

**Test.** `ZooKeeperSecurityTest`.
