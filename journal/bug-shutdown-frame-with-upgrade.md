# TypeScript dropped a shutdown frame

A model tester stopped a shared agent just after it had accepted a connection. A creation that no agent had read failed with an unknown outcome, instead of going to the successor.

**Cause.** The frame arrived together with the answer to the upgrade, and the SDK ignored those bytes.

**Fix.** They return to the socket, which stays paused for one turn of the event loop. `unshift` alone failed: the frame was then read before the channel had set its handlers. It costs nothing else.

**Test.** "a shutdown frame that arrives with the upgrade sends the call to the successor" fails without the fix.
