# A requested refresh that heals

**Problem.** At 51e2c67 `key refresh` returned after the next record. That record could use update keys that had been
offered before the request, could leave out a live member, and left every member key in place. A copy with a valid
member key needs no update key: it asks for repair. So even the refresh of an idle group healed nobody.

| option | result |
| --- | --- |
| Replace the offered key in every attempt | Rejected in the first design: an earlier attempt may still commit, and is sealed to the replaced key. |
| Wait for two records and two rotations | Needs no new state, but doubles the time and the epochs. Not built. |
| Start a new revision at each request | Safe, but continuous requests would void every exchange. Not built. |
| One rotation, a signed `KeyOrigin`, and one offer per revision | Chosen. |

A member generates a member key after it has applied the request, rotates to it, and says so in a `KeyOrigin`. That
command starts a new revision of every shard, so no earlier record can take effect and the member may safely replace
its offer. The leader holds the command while an exchange runs. A record then sets `HealedIndexes` for its
participants, and the reply waits until that covers every live member. `Rotation` and `Seal` are CBOR arrays that stored
logs contain, which is why the origin is a command of its own.

The revision of an offer is a row of the log store and not a field of the shard file, whose format stays at 1. The row
is synced before the offer leaves. After a crash between the two writes the key is replaced again, and nobody has seen it.

A member that was left out is served by a `RefreshDemand` from the member that holds the request. Keeping that wish in
the log would let one corrupt member cause refreshes without end.

**Costs.**
- A request waits for the two 500 ms overlaps of a rotation: about 0.6 s on an idle group, and 0.9 s each for 54 requests
  in sequence on real processes. Concurrent requests share a rotation; 100 in 10 s all return within 3 s in the simulator.
- Each round of requests adds up to 7 roster links. `RetiredKeys` held only the oldest 128 keys, so frequent requests
  would have switched off the proof of a conflict; it now also holds the newest 128.
- A keystore from before a request is a copy like any other, so its restore needs `node replace`. Ten tests
  used requests only to advance epochs before a restore, or beside a corrupt member, and had to change.
- A live member that never takes part makes the request fail after 30 s. The others still refresh.

**Wrong guesses.** Two new fields of the state had the same CBOR key. The library drops both without an error, and the
simulator reported it as diverging snapshots. Go draws random bytes from a generator in the process (`vgetrandom`), which
the kernel reseeds about once a minute, so a copy of memory may predict keys until then. This comes from reading the
runtime and was not reproduced; `docs/security.md` lists it.

**The two overlaps stay.** The first lets every connection prove the new key before the log requires it; heartbeats could confirm that only for the control channel.
The second could end once all reachable peers report the new key. By the figures above that would shorten requests in sequence from 0.9 to 0.6 s, and a single one not at all.
It would also allow half as many rotations again under continuous requests, each with new connections and roster links. It was not built.
