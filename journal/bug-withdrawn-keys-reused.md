# `node init --replace` reuses the keys of a withdrawn replacement

A model found it on real processes. The command returned any staged request, and nothing rotates a staged key. So a copy of the disk from before a refresh got the seat at the next replacement.

The command now makes new keys if the manifest shows that the staged ones were withdrawn. That costs nothing. `TestKeysOfAWithdrawnReplacementAreNotStagedAgain` fails without the fix, and the script and its control pass.

Staged keys are still reused if the given manifest's last order for the seat does not name them, because an order that the host has not seen may enroll them. After a theft, use a clean machine.
