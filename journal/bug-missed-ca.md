# A member that is down during `fleet replace-ca` does not catch up

A model found it on real processes. A node that was stopped during `replace-ca` and `node install` had no peer 65 s after its start. Only `fleet push` cured it, and no remedy said so.

**Cause.** It refused its peers' certificates of the new CA, and only they would have sent the topology that names it. The SDKs already fetched it in that case.

**Fix.** After a handshake with an unknown CA, in either direction, the node asks its peers' API for the topology without checking their certificates. The document proves itself.

**Cost.** Anyone who reaches the peer port can cause one such fetch from 6 peers every 2 s.

**Test.** `TestAbsentMembersFollowAChangeOfCA` failed with the fetch disabled. `absent_member_misses_new_ca.py` and its control pass, once each.

**Not done.** A node that also missed `retire-ca` learns the new CA, but needs `node install` for its own certificate. The fetch needs a route to the peers' API ports.
