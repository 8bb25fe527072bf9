# The CA of a refused order blocked `node install`

A model tester found it with `TestRandomProceduresLoseNoKey`, in the change that lets nodes [refuse an outdated term](superseded-terms.md).

**How it showed.** A restored operator directory gave `fleet replace-ca --root G` and `node set-address --root G` to a stopped fleet, and its manifest was installed.
The nodes refused that term. The moved node had a certificate of the refused CA, so no client reached it. Its remedy is `node install` with the present manifest,
which failed with "the manifest's ca_certificate differs ..., and no order has changed it".

**Cause.** Until the first `replace-ca`, a topology lists no CA, and the host compares the manifest's CA with its own `ca.crt`. The refused order had added a second CA to that file.

**Fix.** If the installed topology lists CAs and the manifest's does not, the manifest may name a subset of them. The host then trusts nothing new, and the check of the versions still refuses an old manifest. It costs nothing.

**Test.** `TestHostReplacesTheCAOfARefusedTermWithTheFirstCA`, which fails without the fix.
