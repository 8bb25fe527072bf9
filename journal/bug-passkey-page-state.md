# The passkey example showed the state of another user

A model tester found these in Chromium at 82e9f125.

| fault | cause | fix |
| --- | --- | --- |
| The previous user's address stayed on screen after the name changed. | Only the warning was cleared. | The result is cleared too, and a late result or warning for another name is dropped. |
| "I have written it down" then claimed that the code was gone. | It removed the code of the new name, and its text named no user. | It names the user, and the users whose codes remain. |
| A slow double click showed an error for an action that had worked. | The lock covers only overlapping clicks. | Create returns a wallet whose passkey this browser made, and Cancel returns one without a pending recovery. |
| Correcting the name erased the typed code. | The field always showed the stored code, or nothing. | The page keeps the typed text in memory. |

The fixes add no request. The 4 cases of `TestPasskeyExampleShowsTheStateOfTheSelectedUser` failed without them.
