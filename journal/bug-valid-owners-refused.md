# Valid owners were refused, and invalid ones accepted (the rest of bug 2.14)

Models that did not write the code found these.

| how it showed | cause | fix |
| --- | --- | --- |
| An assertion whose `userHandle` is plain text was denied. | The library decodes that unsigned field. | It is skipped. |
| Client data after a byte order mark was denied. | The library parses the raw bytes. | One mark is skipped for parsing. The signature still covers it. |
| A PEM with a compressed P-256 point did not load. | `crypto/x509` refuses the form. | The point is expanded first. |
| `SetOwner` and `StartRecovery` accepted a passkey of `com` or an IP address. | Only a creation applied the browsers' rules. | The API applies them to each added passkey. A key may keep one that it has. |

The log replays assertions, so the first two apply from format 4; another model reviewed that rule.
`TestByteOrderMarkAndTextUserHandleAreAcceptedFromFormat4On`, `TestPublicKeyWithACompressedPointLoads` and `TestNodeRefusesANewPasskeyForWhichNoBrowserSigns` failed before the fix.
No browser or real authenticator was run, and no test has a key that keeps an invalid passkey. The refusal of a passkey has the outcome `unknown`, because the log does not make it.
