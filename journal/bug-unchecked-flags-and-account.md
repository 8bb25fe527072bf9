# A passkey's backup flags and an ARN's account were unchecked

A model tester found the first by reading the WebAuthn library, and the second with boto3, at 82e9f125.

## The backup state without eligibility

**Cause.** The library makes that check of WebAuthn 7.2 in a function that the product does not call.

**Fix.** Signers refuse such an assertion, and the log does from format 6 on. A second model reviewed the rule.
Refusing it everywhere would lock a key that such an authenticator already owns. So it still signs `SetOwner`, `StartRecovery`, both cancellations and `RevokeSessions` as a present owner.

**Cost.** That owner signs nothing until it has transferred the key. **Tests.** Both in `groupstate/backupflags_test.go` failed without the check.

## The account of an ARN

**How it showed.** An alias ARN of any account resolved, so an application that was configured for another account signed with this cluster's key of the same label.

**Cause.** The agent has no account, and compared only the service and the region.

**Fix.** The account must be `000000000000`, which the agent's own ARNs have.

**Cost.** An application that kept its AWS account in an alias ARN must change it. **Test.** `TestARNOfAnotherAccountNamesNoKey` failed before.
