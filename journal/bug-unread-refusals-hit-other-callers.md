# Unread refusals hit other credentials and keys

A model that tested the [unread refusals](cost-of-a-refusal.md#refusing-unread) found this with h2load, Node and HAProxy. It breaks the promise that credentials get equal capacity, and that a busy key delays no other.

## How it showed

7 nodes on 2 cores. One credential sent 3,000 calls per second for one ECDSA key to one node. A second credential, and the first with an idle Ed25519 key, each sent 100 calls in 5 s. Refused, in single runs:

| path | caller | 3b50f466 | with unread refusals |
| --- | --- | --- | --- |
| direct | other credential; other key | 0; 0 | 0; 16 |
| HAProxy with HTTP/2 | the same | 0; 0 | 38; 37 |
| HAProxy with HTTP/1.1 | the same | 0; 0 | 51; 53 |

At 12,000 calls per second on one core, 3b50f466 was worse: it refused 75 and 79 on the direct path, against 0 and 40. So the unread refusals stay.

## Cause

A connection counted as shared only after it had proven a second credential itself. A proxy has a pool, and the flood opens and fills it. On each of those connections, the second credential was refused until one of its calls won a token.

## Fix

Once one connection has proven two credentials, no budget applies to any connection from its host, until the node restarts. `TestFloodThroughAProxyRefusesNoOtherCredentialUnread` fails without that.
With a proxy that had carried both credentials before the flood, 2 of 3 runs refused neither caller, on either protocol.
In the third, on a shared host whose load was not recorded, the group signed little: 13 and 29 calls failed with HTTP/2, and latencies reached 5.7 s. Without the fix, one such run refused 4 and 6 with HTTP/2, and 52 and 45 with HTTP/1.1.

That is the cost: a flood from such a host is decoded in full, as in 3b50f466, and can saturate the node.

## What stays open

- A refusal that reads no body knows no key. `TestFloodOnOneKeyRefusesNoOtherKeyUnread` is expected to fail.
- If a proxy has never carried two credentials on one connection, the second is refused until one call wins a token: 9 and 6 of the 100 calls.
- The filter answers at the end of a request, and has neither a timer nor a stream window. So 2 of 6 stalled bodies got no answer within 20 s, where the limit is 10 s. By reading and by a unit test, a body above 1 MiB cannot end. `TestHiddenStreamThatExceedsItsWindowGetsAFrame` is expected to fail.

The first two need a look at the body before the decision. The filter would have to hold back header blocks, which the server requires in the order of their stream IDs. That was not tried.
