# Open bug 5.10: a wrong owner in a creation locks the key

[A later design](endorsed-steps.md) has replaced what this page describes.

A model found it. A creation accepts any valid public key as the owner, and nobody can sign for a mistyped one. `TestCreationNeedsAProofOfItsOwner` is expected to fail.

**Argument.** Nothing can help after the creation: to the group, the removal of an owner without its signature looks like a theft.

**Verdict of another model.** That holds. It tried to let the creating credential replace an owner that has never signed. But a deposit address can be funded long before its first signature, so a stolen credential would take those wallets.

Prevention is possible: a creation could require the owner's signature, as `SetOwner` does. That is a new request field and one more passkey prompt. It would refuse each creation with an owner
by a released SDK, and each one for an owner that is offline. It was not built. [api.md](../docs/api.md#owner-keys) tells backends to have the owner sign before they fund a key.
