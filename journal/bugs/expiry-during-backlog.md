# A backlog expired rows whose events were waiting (H1, R5)

The history tester and the review tester, both models, sent regular events for one user behind a burst that took longer than the TTL to train. The
row expired, and lost its training.

**Cause.** The shard clock runs whenever the watermarks advance, however old the trained events are.

**Fix.** The scan compares update times with the shard clock less the copy's *age*, which trainers already prove with barriers. A row thus expires only
once the shard has reached a barrier that was requested a TTL after the row's last training. Under a steady backlog rows expire late by its delay.

Slowing the shard clock itself to the slowest partition does not work: a row that a faster partition trains would get too early an update time.

The age is up to 2 s without any backlog. To keep expiry within a twentieth of the shortest TTL, the scan has 50 cycles per TTL instead of 20,
and an age below 2 s counts only up to one cycle. With a TTL of 100 s or more, that is the whole age. With a shorter one, an event that
arrives in the last 2 s of the TTL can still find its row expired.

With 40 cycles, `rowsExpireWithinASixteenthOfTheirTtl` failed.

**Cost.** 2.5 times the scan's work, and as many more rewrites of files with expired rows. A trainer that gets no barriers expires nothing.

**Test.** The simulation's `ExpiryTest.backlogExpiresIdleRowsButNoRowWhoseEventIsWaiting`.

**Second fix.** The whole age counts for every TTL, which closes those last 2 s. To keep expiry prompt, a TTL below 100 s shortens the heartbeat interval to a 200th of it, but not below 125 ms.
The cost is up to four times the appends of an idle cluster, and that a TTL below 25 s can expire up to 0.5 s later than its twentieth. The history checker's allowance of 1 s is gone.
The test is `shortBacklogExpiresNoRowWhoseEventArrivedJustBeforeAShortTtl`.
