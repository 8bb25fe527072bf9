# A slow owner failed other inputs of a batch

A model tester confirmed both on real processes. In Go's `SignBatch`, an approved input expired while the next owner took 152 s. After `no_quorum`, the remaining owners were still asked for approvals that were never sent.

**Cause.** `signRequests` checked `maxApprovalTime` only between approvals, and read the groups' refusals after asking an owner.

**Fix.** A timer signs the approved inputs during a slow approval, and the refusals are read first. **Cost.** One timer per input.

**Tests.** `TestBatchSignsAnApprovedInputWhileTheNextOwnerWaits` and `TestBatchAsksNoOwnerAfterItsGroupHasRefused` fail without the fix.
