# A replaced operator's partial revocation blocks later revocations

A model found it on real processes. Alice's revocation reached 3 members, and the other 4 applied a `set-operators` without her.
With all 7 current again, `fleet push` and all 6 further revocations failed, both credentials signed, and `credential list` omitted the first.

**Cause.** The 3 members and the operator directory merge her revocation into the new topology. The other 4, and the log, refuse every document that has it, and each later revocation was built on that document.

**Fix.**
- `credential revoke --operator-key` removes former operators' revocations from its base. It signs again those that 4 proven members of a group hold.
  Signing all again was rejected: a former operator and one corrupt member could then have any credential revoked.
- A present operator's signature of a revocation replaces a former one's in every merge.
- A leader logs its topology without the revocations that the log refuses. A receipt counts as logged only with all its revocations.
- `credential list` shows such a credential, and a failed order names it with the command that completes its revocation.

**Cost.** Only with such a revocation, both commands first ask every node for its topology. While holders of it are needed for the quorum,
another revocation takes effect but is reported as unconfirmed, with that remedy.

**Tests.** `TestPartialRevocationOfAReplacedOperatorBlocksNoOther` makes a holder the leader, and failed without the members' part of the fix.
`TestPresentOperatorsSignatureReplacesAFormerOne` and `TestFormerRevocationIsSignedAgainOnlyIfAGroupHoldsIt` cover the new functions; two groups ran only in the latter.
The finder's script and its control passed once each, and the first test replaces them.
