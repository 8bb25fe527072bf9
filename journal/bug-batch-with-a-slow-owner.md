# Approved inputs of a Go batch expired

A model found it on real processes. With 256 inputs and an owner that took 0.7 s for each, 43 inputs got `request_expired`. With a context of 5 s, `SignBatch` asked the owner for 180 s.

**Cause.** It collected every approval before it sent any input, and did not check the context meanwhile.

**Fix.** It signs the approved inputs after each second of approvals, and checks the context before each. A group's refusal still ends its remaining inputs.

**Cost.** A slow owner waits while each part is signed. An approval that has begun is not interrupted, because `crypto.Signer` has no context.

**Test.** `TestBatchSignsApprovedInputsBeforeItAsksASlowOwnerAgain` fails without the fix. The finder's script passes.
