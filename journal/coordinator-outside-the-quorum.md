# A coordinator outside the quorum leaves the verdict healthy (open)

- **Found by** a tester of the fixes, a model. With the link between a follower and the leader cut, the verdict had no cause. The restart of the third coordinator then left no controller for 37 s.
- **Cause:** A coordinator is ready while its disk counter advances, and it writes that counter through any server.
- **Open:** No fix was tried, and no test shows it. Readiness must also require membership in the quorum, apart from short elections.
