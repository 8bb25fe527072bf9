# A first call failed after all addresses of a group had changed

A model tester found this on real processes, with 2 groups. Release 82e9f125 does the same.

**How it showed.** After the 7 members of one group had moved, 8 of 8 signatures of the CLI with an earlier profile got `no_quorum`, while `status` showed 7 current members.

**Cause.** The client asked the other groups for a newer topology only in the background, after the call had failed. The CLI then exits.

**Fix.** A call starts that poll as soon as all 7 members have failed, or have ignored a probe for a third of the timeout. Its next round uses the new addresses, and it abandons the silent attempts at former ones.
The call keeps its timeout. Repeating it after its `no_quorum`, as first drafted, would have doubled that.

**Cost.** While a whole group is down, the polls start up to 1.75 s sooner, at the same limited rate. With silent former addresses the call loses about 0.7 s.

**Test.** `TestFirstCallReachesAGroupWhoseAddressesHaveAllChanged` was expected to fail. It now also has a signature, a creation and silent addresses.
