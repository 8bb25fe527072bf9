# Commas in owners' signatures halted a group's log

A model tester found it on real processes, with a credential that had only the role `sign`. One burst of `SetOwner` requests made leaders resign for up to 30 s, and halted a group of 4 for good.

**Cause.** Followers counted each `,` and `{` byte of an entry as a value to decode, for the sake of topology documents, and refused more than 2^20. The leader limited only the number and size of its commands.
The tail in a restart answer was counted alike, so a restart made it worse.

**Fix.** `proposal/limits.go` has the limits for both sides. Separators count only outside the strings of a topology or a candidate. The leader ends an entry before it exceeds the size limit, or one value per 3 bytes,
and the limit of a message follows from that. So it also holds for a tail of several entries. Followers accept all that they accepted before, so a halted group continues. No log rule changed. A second model reviewed the design.

| option | result |
| --- | --- |
| One count of values per entry, as the tester's draft had it | A tail of several full entries can still exceed it. |
| Cut the tail by its values | A shorter tail is weaker evidence in the restart check. |
| A limit per entry instead of per message | A corrupt peer could stall the control plane for 8 s instead of 2.8. |
| Bound the density (chosen) | No valid request comes near it. |

**Cost.** A follower decodes each appended entry once more. The limit of a message rose from 1.05 to 1.40 million values.

**Tests.** `TestCommasInSignaturesHaltNoLog` and `TestGroupResumesFromAnUncertifiedEntryOfCommas` failed before. `TestFollowersAcceptEveryEntryOfAnHonestLeader` extends each field of each request to its limit by reflection,
from 7 alphabets, and fails if commas count again. `TestLargestValidRequestsFitTheLeadersQueue` and `TestLongestTailOfTheDensestEntriesIsAccepted` cover the two limits.
The tester's script for 7 members showed a stall of 19 s once, while 14 nodes shared 2 cores. It passed alone on those cores, and so did its control.
