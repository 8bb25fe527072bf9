# The agent exited on SIGHUP, and without a reachable seed (bug 4.11)

A model that did not write the code found both. The agent had no handler for the signal, and opened its client once, before it served.

It now ignores `SIGHUP`. After a retryable error of its start it serves, answers `unavailable`, reports 503 at `/readyz`, and tries again every 500 ms.
`TestAgentWithOnlySeedsOutlastsAnOutageAndSIGHUP` failed before the fix.

The cost is that a wrong seed address no longer ends the agent; its log and `/readyz` give the cause. TypeScript's `DilmunClient.open` still rejects with a retryable error.
