# Rejected changes refused a credential's creations

A model tester sent 1,030 changes that the log rejected, on real processes. The credential's next creation got `request_expired`, although creations have a history of their own.

**Cause.** Creations before format 4 were recorded in the other history, so every creation read both, and took the higher forgotten bound.

**Fix.** The barrier of format 6 copies that history into the creations' once, and no creation reads it afterwards. A credential that never creates keys then has a second history of about 30 bytes.

`TestForgottenChangeRefusesNoCreation` shows the fault under format 5, and the fix under format 6. `TestCreationThatAnEarlierFormatRejectedStaysVoidAfterTheBarrier` checks the copy.
