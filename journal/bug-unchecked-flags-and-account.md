# A passkey's backup flags were unchecked

A model tester found this by reading the WebAuthn library, and reported an ARN's account with boto3, at 82e9f125.

## The backup state without eligibility

**Cause.** The library makes that check of WebAuthn 7.2 in a function that the product does not call.

**Fix.** Signers refuse such an assertion, and the log does from format 6 on. A second model reviewed the rule.
Refusing it everywhere would lock a key that such an authenticator already owns. So it still signs `SetOwner`, `StartRecovery`, both cancellations and `RevokeSessions` as a present owner.

**Cost.** That owner signs nothing until it has transferred the key. **Tests.** Both in `groupstate/backupflags_test.go` failed without the check.

## The account of an ARN is no bug

An alias ARN of any account resolves. A first fix required `000000000000`, which the agent's own ARNs have. A second model tester reverted it, and a third model agreed:

- The manual of 82e9f125 allows any ARN that ends in a key's name, and promises that AWS tools need only another endpoint. Every ARN from AWS has another account, so each such program would have failed.
- Users gained nothing. The agent has no account, so the upgrade step would have turned each ARN into the one that names the same key.

The partition is ignored for the same reason. The service and the region [are checked](bug-kms-formats.md), because the request names both, and AWS refuses a mismatch too.
