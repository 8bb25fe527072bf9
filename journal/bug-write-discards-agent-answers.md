# A creation fails at the agent's graceful restart

A model found it on real processes, in 4 of 40 restarts under load. Another model fixed it.

**How it showed.** A TypeScript `createKey` without a name, which started just after the agent's exit, got `unavailable` with an unknown outcome instead of going to the successor.

**Cause.** Node.js destroys a socket when a write fails. That discarded the unread shutdown frame, which says which calls the agent never read, and any unread answer.

**Fix.** The SDK ignores `EPIPE` and `ECONNRESET` of a write, and reads the socket to its end. Repeating only the failed write would still have lost those answers.

**Test.** "a write after the agent's exit loses neither its last answer nor its shutdown frame" failed before the fix. The tester's script passes.
