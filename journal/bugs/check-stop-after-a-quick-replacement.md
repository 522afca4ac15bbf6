# `check-stop` permitted a stop before a quick replacement was rebuilt

**Found by** a tester, a model, in 4 of 10 replacements at another address. For 1 to 3 s, `check-stop` and the verdict saw no risk. No loss was shown.

**Cause.** The killed node's registration hid its ledgers from the replacement's first audit. Only `/readyz` knew that; the report said 0 and ended the quick audits.

**Fix.** While a writable bookie that is no member has been registered for under 15 s, each audit reports at least one ledger.

**Cost.** The verdict is degraded for 15 s after a running node has lost its membership.

**Test.** `ReplicationAuditIT.statusIsNotHealthyWhileADisplacedNodeIsStillRegistered`.
