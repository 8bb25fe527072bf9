# Open: a response that takes 2 s to encode can close its connection

A model's review found it by reading, and another model showed it in virtual time. Nobody has seen it on real processes.

**Cause.** A full response memory aborts old responses. If a handler has not returned 2 s later, the node takes its connection for blocked, and closes it. The handler may instead have waited for a processor.
The connection's other calls then fail, and the SDKs repeat them.

**Not fixed.** The timer could run only while the handler writes. That needs a wrapper around every response's writer, and was not built.

**Test.** `TestAbortOfAResponseThatIsBeingEncodedKeepsItsConnection` is expected to fail.
