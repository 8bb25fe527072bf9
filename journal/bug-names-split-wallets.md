# Bugs 2.2 to 2.5, 2.8, 2.9 and 2.13: one name, two wallets

Models found these on real processes, and a model fixed them. Another model reviewed the design and read the change.

**How they showed.** After one failed use of a label, labelling a funded wallet bound the label to a new, empty key (2.2). A request ID beside a used
label named two keys (2.3). A `rejected` creation took its label or fixed its owner (2.4). A lookup needed no role (2.5). A statement took effect after
a malformed copy was `rejected` (2.8). Lookups of unused labels voided an approved `CancelRecovery` (2.9). Creations went to groups that could not serve them (2.13).

**Cause.** A label followed the route of its first request ID, and each step was recorded for good, with the owner, before the end was decided.
The API added verdicts that the log never made, and all refusals of a credential shared one bounded history.

**Fix,** in log format 4 (`groupstate/step.go`, `placement/names.go`):

- Each name has its own route. A step without keys fixes only the next group. A node leads both routes to one group, where one entry decides both names.
- `rejected` comes from the log, from permanent records and signed fields, or from a defect of the statement. Anything else is `unknown`.
- The role is checked at admission, and again before a recorded outcome is returned.
- Creations have a rejection history of their own, and [lookups need none](bug-lookups-fill-the-log.md). An invalid route gets no decision, because nobody signs it.
- A step is first tentative, so a full group passes the batch on. A group counts as usable only if 4 members reach each other.
- A creation that names a full group is rejected where its name is, so the name does not depend on that group. A second model found this case; `TestCreationForAFullGroupAddsItToNoRoute` shows it. Its script still fails in about half of the runs, because it creates before all members have noticed that generation has stopped; with a pause of 2 s there, 6 of 6 pass.
- Steps travel in a new field. A released node of another group would run a query as a step of format 3, and now refuses it.
- No creation is answered until the log has an entry of format 4, and earlier entries ignore `StepOptions`.

**Earlier names.** 5de5922 and 6f5d503 let one request ID go with several labels or schemes. Each such label keeps its key, also beside that ID.
For these pairs alone, an ID returns more than one key. New pairs get `conflict`.
The first draft missed that 5de5922 recorded no ID beside a label: the first repetition after the upgrade recorded it, and the second scheme then got `conflict`.
A testing model found the same for a second scheme with another owner. Beside an earlier label, an ID whose keys have any other parameter is now ignored; `TestRequestIDKeepsTheOwnersOfItsLabelsOfFormat2` failed before.

**Cost.** A creation with both names first queries both routes, and usually writes one more entry if their homes differ. Its latency was not measured.
A program that used one request ID for two schemes must change. A missing role of a creation is now `unknown`, not `rejected`.

**Tests.** `TestConcurrentCreationsAndLookupsMatchTheSequentialModel` sends seeded, concurrent calls to 3 groups with real states and API servers, one full and one at times
unreachable. It fails on 6f5d503 with each of its 3 seeds. So do `TestRefusalsOfOtherOperationsVoidNoChange` and the tests in `placement/names_test.go` that expect no failure.
`TestNamesOfThe{Second,Third}ReleaseKeepTheirKeys` upgrade a released cluster, and repeat its creations with the released client.
17 of the 18 scripts pass. `request_id_reuse_is_no_conflict.py` still shows its first case, the second item below.

**Checks on real processes,** run once by a model, each with 2 groups:

- A Go and a TypeScript program of each of the three releases ran through an upgrade. Afterwards, they, new processes of them and the new Go SDK repeated 600 creations with the same keys, and made 600 valid signatures.
- Bugs 2.2 and 2.3 split 53 of 96 wallets under 6f5d503. The changelog's step gave `conflict` for exactly those, and each name alone kept its key.

**Open.**

- A name needs a quorum in each group on its route. A creation adds one that fills up or fails just then, or a full group 0 that it names. Preferring the keys of a group to its earlier step would let one corrupt member change a name's key. `TestLabelNeedsOnlyItsHomeAndTheGroupOfItsKey` shows it.
- The request ID of a change other than a creation holds in one group. `TestRequestIDOfAChangeConflictsInEveryGroup` shows it. It has no fix, by an argument that another model checked:
  a group B that is cut off from A sees the same whether or not A has used the ID, and must apply a `DisableKey` if not. A home group for such IDs would make each disabling and cancellation depend on a second group.
  Asking the reachable groups could not give `rejected`. Both changes are what the credential signed, and a repetition of either has no effect.
- A log cannot verify another group's step. So a corrupt member that sees a signed creation can give its unused label a new key. The client then gets `conflict`. `TestCorruptMemberCannotGiveAnUnusedLabelANewKey` is expected to fail.
  The label's home group cannot tell from its log whether the request ID has a key elsewhere. In an attempt, only the request ID's home group gave new keys to a creation with both names.
  That stopped the test's attack, but such a creation timed out while that group had no spare keys, and could never be placed in an added group. It was not kept.
  A fix exists, and was not built. A second model, which checked this argument, proposed it: 4 members of the deciding group each follow the request ID's route and sign its step, and the log verifies that under its own roster.
  It needs a new log rule, a new peer message and one more round trip.
