# Bug 1.7: one probe crashes the other members

A model found it, with `FuzzClientConnection`, and showed it on real processes: a member sent a probe with scheme 11, and its 6 peers panicked.

**Cause.** `Message.Decode` returned for a probe before it checked the scheme, and the signer indexes its protocols by the scheme.

**Fix.** The decoder requires scheme 0 or a valid one, so no receiver needs a check. It costs one comparison per probe.

**Test.** `TestNoMessageDecodesWithAnUnknownScheme` tries all 256 values in each sample message, and failed without the fix.
`invalid_probe_crashes_nodes.py` and its control pass, once each. No second model has tried to break the fix yet.
