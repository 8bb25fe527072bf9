# Bug 1.4, fourth part: `node install` erases on an old confirmation

A model found it by reading. After a plain replacement, `node install` erased the former node because the manifest recorded a confirmation.
That can be of any age. If 3 other members had failed since, it erased the fourth share, which `--withdraw` could otherwise have returned.
Another model saw `fleet push` exit with 0 for a withdrawal whose replacement had been applied.

The command now asks the other 6 members just before it erases. Unless 4 answer within 5 s that they are current, it archives the node and warns.
`fleet push` compares each withdrawn order with the certified roster, as `--withdraw` and `fleet submit` already did.

Both tests in `cmd/dilmun/install_test.go` failed without the fix.

A host that cannot reach its group's API ports waits 5 s, and keeps a keystore [until its successor is current](bug-former-keystore-stays.md).
The answer says that a member has every share in memory, and has read it from disk within about a minute. A caller without a credential must not be able to start a read of all files.

**Open.** A withdrawal cannot cancel an entry that 4 members have signed (`TestWithdrawalCancelsACommittedReplacement`).
Those signatures are a certificate for whoever receives them, and no signer can know that nobody has. Discarding the entry would fork the log.
