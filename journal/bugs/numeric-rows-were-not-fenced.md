# A running `consume` or `replay` brought back a deleted row of a number

- **Found by** the clients tester, a model. A row that was deleted while the command ran then had 100 and 9,000 older events.
- **Cause:** A fence compared its row IDs with the encoded numbers of a batch, so it refused none, and the command kept its outdated record of deletions. [The earlier fix](consume-recreates-numeric-rows.md) had changed only the filter.
- **Fix:** The fence compares the rows that each number selects, with the filter's function.
- **Cost:** Up to two IDs per number, only for a batch with an unobserved fence.
- **Test:** `SourceFencesTest.fencesANumberByItsRows`.
