# A backlog of changes refused single-node reads

A model tester sent 3,000 concurrent `RefreshKey` requests to one node. Its `GetKey` and `DisableKey` then got `overloaded`, although its limit is 4,096 requests.

**Cause.** The [barrier of each read](bug-stale-single-node-read.md), which also follows each change, was refused like a lookup from 2,048 pending requests on. Such a change had taken effect.

**Fix.** Requests that only wait at the barrier have their own limit of 4,096, and do not count toward that of the others.

**Cost.** A member holds up to twice as many pending requests.

**Test.** `TestReadsAndChangesHaveSeparateLimits` fails without the fix.
