# A new machine approved a session key that it would not sign for

A model found this by reading 82e9f125, and another showed it in a test of the package.

**How it showed.** A member with an unlogged recovery order signs for no session key, because the lost branch may have revoked it. As the present machine of a replaced seat, it still approved such a request, so its former machine could sign with 3 members that lacked the order.

**Cause.** The approval repeated the checks of a start, except that one.

**Fix.** It makes that check too.

**Test.** `TestNewMachineApprovesNoSessionKeyWhileSessionsAreHeld` failed before.
