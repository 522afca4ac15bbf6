# The critical memory alert fired on healthy nodes

- **Found by** a model that compared the documents: `TuvaluTableMemoryHigh` began at 80%, but a scorer fills 95% by design, and a table with dormant rows 90%.
- **Cause:** The threshold dated from a release whose training paused at 90%.
- **Fix:** It is 97%, between those levels and the 98% at which a node discards a loading copy.
- **Cost:** No alert precedes the row capacity. `TuvaluRowsEvicted` reports its effect, and the verdict has `rows_evicted` from 1% below it.
- **Test:** `deploy/alerts.test.yml` has 95%, which fired before, and 98%.
