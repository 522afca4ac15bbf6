# The bounds at the limits, at full size

## Questions

One machine has no network cost per packet, no second host that withholds CPU and no room for 60 replicas of 200M rows. So these questions need the
[peak's cluster](where-the-time-goes.md) of 360 server cores in three zones:

1. Do the fixes of lost data and wrong order still keep the peak's bounds, and which functions and packets use a replica's CPU there?
2. Which phases follow a zone's loss, and how long does each take?
3. After the changes: does scoring keep 50 ms with twice the events, with twice the requests, and through a zone's loss and return?

A fourth question needs only the 94 cores of the [run at the end of memory](memory-account.md), whose storage nodes have their own disks: do scoring and freshness hold when the first of 200M rows move to disk?
