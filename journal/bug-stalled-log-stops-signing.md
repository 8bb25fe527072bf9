# A stalled log disk stopped signing

A model that did not write the code found it on real processes. Standard error of 3 members was a file on a frozen volume, and another member was killed. Two thirds of the ECDSA requests then failed until the thaw.

**Cause.** The node wrote each log line on the caller's goroutine. The transport logs a disconnect under the link's mutex, which its ticker and all senders need too.

**Fix.** All log lines of a node pass through a queue of 1 MiB. A caller waits up to 10 ms for its line, and not at all behind an unwritten one. Moving that one call out of the mutex would have left the others, some of which are on the signing plane.

**Test.** `TestBlockedLogDestinationBlocksNoCaller` deadlocks without the queue. The finder's script failed 56 of 150 requests before the fix, and none after it.

**Cost.** A kill or a crash during a stall loses the queued lines. Beyond the queue's size, lines are dropped, and a later line counts them. A node waits up to 5 s for the queue before it exits.
The agent still logs directly, but only at its start and when it cannot store a topology.
