# A first use, from the docs alone

A model played a wallet team that had only `README.md` and `docs/`, and read the source only after something failed. No person
took part, and the judgements of messages are the model's. Everything ran as separate processes on loopback addresses of one machine,
so systemd, `sudo` and real networks were not tried.

## What worked as documented

| trial | result |
| --- | --- |
| The README's demo and local cluster | Both ran unchanged; the demo took 15 s with its build. `go test ./...` was not part of the trial. |
| A fleet of 7 with 3 operators: add credentials, replace a node, revoke as one operator, replace an operator and the CA | Every step succeeded. A running agent and an old profile signed or read after the CA was retired. |
| A key under a label, found with another credential | From the command line, and from TypeScript through two agents. Python and TypeScript signed through the agent. |
| The dashboard of 42 nodes at 1440 and 390 px, with one node down, then a zone and a quorum | The banners named the group, and the page had no horizontal overflow. |
| A passkey wallet in Chromium with virtual authenticators | Create, sign, recover and cancel worked. A second recovery completed after 7.6 minutes with the same address, and the old passkey was then refused. For the new passkey, see below. |
| An upgrade of a local cluster of 51e2c67 | The old and the new binary signed with an old ECDSA key after steps 3 and 4. Step 4 took 1 to 2 s. |
| A proposal and an approval with CRLF and a byte order mark, in UTF-8 and UTF-16 | Accepted, with the same signature. |
| 46 generated variants of a proposal, and 22 of an approval | 28 gave the same result, and 36 were rejected. 4 changed a credential's name, which the review showed. None crashed. |

## What tripped, and was fixed

| mistake or surprise | fix |
| --- | --- |
| Two `credential add` in a row: the second discarded the first proposal without a word, and left a profile that did not work. | The command lists the changes that it discards. Refusing the second was the alternative; it needs a command or flag to withdraw a proposal. |
| A refused Create or Recover in the passkey example left a new passkey on the device. The device later signed with a passkey that owned nothing. | The page checks the user's name and the code's format before it makes a passkey. |
| An empty recovery code gave an empty error. | The error names the code. |
| The wrong passkey gave `Error validating the assertion signature: <nil>`. | The error says that another passkey signed. |
| `operator approve` on a manifest or an approval said "the proposal has no draft". | It names the expected file. |
| `fleet init` without operators said "expected at least 2, and more operators than that up to 32". | It states both ranges. |
| The agent's first example named a wallet by a request ID, where the other pages use a label. | It uses a label. |
| The setup ended with `credential add`, without saying that the profile fails until that order is submitted, or that the operator's profile cannot create keys. | `operations.md` says both. |
| After `fleet set-operators`, the advice to hand out the new `topology.json` stops a released SDK. Only the changelog's last row said so. | The procedure says so. |
| The upgrade's steps omitted the checkpoint and the new alerts, and the changelog omitted labels. | Added. |
| During step 3 of an upgrade, the remedy of an `unproven` node said to start nodes that were running, or to run `node declare-intact`. | In a group with several wire versions it says to finish the upgrade. |
| The advice that `fleet submit` prints after a change of operators did not mention released SDKs. | It does. |
| The review of a new group listed its 7 member keys without their nodes. | Each key has its node number. |
| `fleet retire-ca` before `fleet replace-ca` proposed an order. | It fails, and names the missing step. |
| A file that is not JSON got only the decoder's message. `sign` without a message exited with 1. | The error says what was expected. The exit code is 2. |

## What was left

- After the recovery, Sign in the new browser was refused. That device also held the passkey of the cancelled recovery, and the page
  lets the device choose. The audit log shows the second recovery's passkey as the owner. `wallets.md` now says to remove the other.
  In a repetition, with requests that expire in 5 s to shorten the wait, the new passkey signed once the other was removed.
- A recovery code of the right format for another wallet still leaves an unused passkey on the device.
- `key create` with a credential whose order is not yet submitted adds that "the outcome is unknown", which alarms a new user.
  It is true: a member that receives the order in time could still accept the request.
