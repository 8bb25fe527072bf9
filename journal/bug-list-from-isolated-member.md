# An isolated member listed too few keys

A model found this as a tester. One member was cut off from its peers, but not from clients. About 1 in 7 calls of `key list` exited with 0 and 5 of 35 acknowledged keys, and gave no `next_page_token` (C6).

**Cause.** `ListKeys` checked only that the member serves and is proven, and every SDK takes the first page that it gets.

**Fix.** The member passes `requests.Barrier` before it reads its keys, as it does before it denies a label. The API is unchanged: SDKs ask another member when one is late, and a node forwards a plain client's request after 1 s.

| option | verdict |
| --- | --- |
| Refuse only while the member is `catching_up` | A member does not know at once that it lags. |
| Mark the page as unconfirmed | Released SDKs would ignore the mark. |
| Set `has_more` on a stale page | The next page starts after the last key, so gaps in earlier shards would stay hidden. |
| Refuse at once without a quorum | Built first. A reviewing model objected that each short silence would cause refusals. |

**Cost.** A round trip to the peers per page, which waits for the control plane and so for the disks. A group without a quorum lists no keys; `GetKey` still answers there. A corrupt member can still omit keys.

**Tests.** `TestListOfKeysComesFromNoLaggingMember` got 0 of 2 keys without the fix. `TestListOfKeysWaitsForEveryAcknowledgedKey` covers the member. The tester's script got all 35 keys in 50 of 50 calls.
