# Labels, request IDs and owners that lost money

A label and a request ID were separate names with separate routes, so adding a label to a call gave a second wallet.

| option | why not |
| --- | --- |
| The node looks up the request ID, and proposes its key for the label | A corrupt node could give a label another user's key. |
| The label stores an alias of the request ID | Another credential cannot complete an interrupted route without the right to create under that ID. |
| A label alone adopts the request ID with the same text | Order number 7 is not user 7. |
| **The label's route passes the home of the request ID, and each log decides both names** | Chosen. It uses signed fields only, and `FindKey` is unchanged. |

The first design answered `conflict` to a request ID with a second label. The model review noted that release 5de5922 documented the label as
replacing the request ID, so a program may send one ID with many labels: those get keys of their own. The extra step at the label's home fixes
no parameters, or a call that the next step rejects would fix the label's owner for good. The IDs that the SDKs generate skip that step.
For a key of release 51e2c67 outside the home group, a node proposes the group, so a corrupt member can give the label a new key, but no other user's.

A repeated creation of a deleted key is refused in the API layer, so that released SDKs get the error too. A key that is pending
deletion is refused as well, since a deposit would be lost within days.

`SetOwner` could have kept the recovery owner by default. That is wrong after a transfer or a stolen code, so the log requires the request to say which it means.

The list of public suffixes changes with its library, so the check of passkey names is no rule of the log. The WebAuthn library is one, and 88 of
its verdicts are frozen. They show two departures from the standard, which are now part of the format: it refuses client data after a byte order mark,
and accepts the backup state flag without backup eligibility. Neither lets anyone else sign.
