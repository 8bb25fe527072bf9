# Refresh stopped when a node accepted no new connections

A model found this on real processes. A firewall dropped only new connections to node 6, and nodes 4 and 5 were stopped. The other 4 were intact and fully linked, but never refreshed again.
Shares reached 173 s at an interval of 90 s, and node 6 stayed `current`.

A member proves its keys in the hello of a connection, so it dials again at each rotation. Only the rotating side did. Node 6 kept its own, older connections, on which its peers proved only replaced keys,
and dropped their messages. They still heard it and counted it as live, so they refused each plan of 4.

After 2 failed dials in a row, a member now retires each connection on which it has not proven all its keys. The peer then dials. The wire format is unchanged, so a released peer does that too.
A second model reviewed the design. The first one retired only connections without any current key, which would have left a node whose own dials fail with a pending key for good.
A new dial by the peer whenever it finds a connection unauthorized would also replace every connection of a rejoining member, again and again.

`TestRotatedKeyReachesAPeerThatAcceptsNoConnection` failed before the fix. The tester's script passes with 1 and with 3 such nodes, and with a node whose own dials are dropped.

The cost applies only to such a link: it is unusable for about 4 s at each rotation. In the run with dropped outgoing dials, `key refresh` raised `member_omitted` for that node.
If neither side can dial, a link now ends soon after the next key is generated, instead of when that key applies.
