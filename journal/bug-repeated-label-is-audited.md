# A repeated label appeared as a second creation in the audit log

The independent check, which a model wrote, found it in the fix of [names that split wallets](bug-names-split-wallets.md): 1,934 lines created a key again at a later log index.

**Cause.** Log format 4 records each further request ID of a label in an entry, and every entry that gave a request its keys counted as a change.

**Fix.** An entry whose label already has its key is no change. The state is the same as before. It costs one lookup per creation.

**Test.** `TestRepeatedLabelWithAnotherRequestIDIsNoKeyChange` fails without the fix.
