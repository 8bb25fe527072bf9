# The passkey example showed a wrong recovery code (bug 2.12)

A model that did not write the code found these in Chromium at 6f5d503.

| fault | cause | fix |
| --- | --- | --- |
| A double click on Create showed a code that the wallet did not have. | Two creations ran at once. | All tabs share one Web Lock, and an operation reads the user's name once. |
| A mistyped code, a reload or a double click on Recover left a second passkey. | The page created the passkey before anything checked the code, and with a new user handle each time. | It compares the code with the wallet's recovery key first. A repetition uses the same handle, so the authenticator replaces the unused passkey. |
| Sign and Cancel then used the wrong passkey. | `allowCredentials` was empty. | The page stores each credential ID under its public key, and the backend names the owner's key. |
| The field cut off the code, and a reload lost it. | | A text area, and the code stays stored until the user confirms it. |
| A refused creation stayed stored. | Only success removed it. | It is removed, with its code, once the user has another wallet. |
| A passkey without a working `toJSON()` could not sign (part of 2.14). | | The page encodes the three fields itself. |

We first meant to drop a stored creation at any rejection. An earlier attempt whose response was lost may still create the wallet, and then nobody would have its code.

`TestPasskeyExampleWithstandsMistakes` has 6 cases, and each failed without the fix. The cost is one more lookup before Sign and Cancel.

What remains: a browser that did not create a synchronized passkey has no credential ID for it, so its user selects it.

**A tester's find in this fix.** Another model showed that a second Recover from a browser without the stored data replaced the passkey of the pending recovery. If its prompt was then dismissed, the wallet went to a passkey that no device had.
The user handle now also covers the pending passkey. The case "a second recovery is dismissed" failed without the fix.
The tester's script now finds both passkeys on the device, but still fails: it cleared the stored credential IDs, so the user must select the passkey, and the virtual authenticator selects the other one.

**A deleted passkey,** which a model suspected from reading. Create repeated a stored creation without a prompt, so the wallet got an owner that no device had. Recover likewise reported a pending recovery to such a passkey.
Both now have the stored passkey sign first. If it does not, the next press creates another. The recovery code and the earlier passkey stay, because the earlier attempt may still succeed.
Two cases of the same test failed without the fix. The cost is one prompt at each repetition.
