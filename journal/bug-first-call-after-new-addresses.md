# A first call fails after all addresses of a group have changed

A model tester found this on real processes, with 2 groups. Release 82e9f125 does the same.

**How it showed.** After the 7 members of one group had moved, 8 of 8 signatures of the CLI with an earlier profile got `no_quorum`, while `status` showed 7 current members.

**Cause.** `pollAfterError` asks the other groups for a newer topology only in the background, after the call has failed. The CLI then exits.

**Not fixed.** No fix was tried yet. The call could poll within its timeout once all 7 dials have failed, and repeat if the addresses have changed.

**Test.** `TestFirstCallReachesAGroupWhoseAddressesHaveAllChanged` is expected to fail.
