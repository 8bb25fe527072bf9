# A manual of 30,000 words

The README and `docs/` had 41,099 words by `wc -w`, and the README 1,637. The text was already dense, so rewording alone could not remove a quarter without losing a limit or a reason.

| step | words |
| --- | --- |
| Move what only a developer needs beside its code: the ECDSA specification (3,700), the control plane's rules for rare cases (1,450) and the digests of topology documents (650) | about 5,800 |
| Move the arguments of the limits without a fix, and the names of their tests, to [their entry](limits-without-a-fix.md#the-arguments) | about 600 |
| Delete repetitions between pages, refusals and remedies that the commands print, CBOR keys that the struct tags define, and failures that a node repairs by itself | about 4,800, net of the glossary |

So more than half of the reduction is a move. The release archive has `docs/`, and therefore no longer has the ECDSA specification.
The promises, the threat model, and the trigger and harm of each limit stayed in `docs/security.md`.
