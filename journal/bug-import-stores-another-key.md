# An import stored another key, or gave another xpub

Model testers found these at 82e9f125, by comparing the importer with BIP-32, BIP-39 and other libraries.

| fault | cause | fix |
| --- | --- | --- |
| An account's xprv with its own path, `m/84'/0'/0'`, stored the key at depth 6, under a permanent label. | The parser dropped `m/`, and never read the depth. | Below the master key, a path is refused if it starts with `m/`, or if it starts hardened and is at least as long as the depth. Descriptors write the path without `m`. |
| A passphrase with more than 30 combining marks or Hangul vowels gave another key. | `x/text/unicode/norm` produces the Stream-Safe Text Format, which inserts U+034F. | It is refused. So is a passphrase with invalid UTF-8 or U+FFFD, the trace of a wrong decoding. |
| Extended keys that BIP-32's vector 5 lists as invalid were imported. | `hdkeychain` checks neither the version nor the fields of a master key. | Both are checked. |
| Any Base58Check text of 33 bytes was a WIF, also a compressed public key. | The version byte was ignored. | It must be that of a known network. |
| An imported account's xpub had depth 0. | Only the scalar and the chain code were kept. | The request, the log (format 6) and the record have the origin: depth, parent fingerprint and child index. |

The origin is outside the attested digest, because released SDKs verify that. The 4 attesting members must agree on it, as on the namespace. A node that fetches keys from another group now requires that too.

## Repeating an earlier import

| option | verdict |
| --- | --- |
| The lookup states the origin, and the log answers `conflict` | Built first, in the log. Every key from a mnemonic has an origin, so each line of a migration that is repeated after the upgrade would fail. |
| The repetition stores the origin | Rejected. A key's xpub would change, by a request with only the role `import`. |
| The lookup states none, and the SDK compares | Chosen. The repetition returns the stored key with `LacksOrigin`, and the command prints a notice. Two different origins are a `conflict`. |

## Cost and tests

A key with an origin stores 9 more bytes, plus their encoding. `m/0/5` below an account, which some libraries read as relative, must now be written `0/5`.

`TestAmbiguousOrInvalidExportIsRefused` and `TestImportedAccountKeepsItsXpub` failed without the fix. The TypeScript test "an imported account has the keys, addresses and xpubs of its wallet" compares with `@scure/bip32` and bitcoinjs, which share no code with the parser.

No parser can detect a mistyped passphrase, a wrong path from the master key, or an Electrum phrase whose BIP-39 checksum is valid by chance. The manual says to compare the addresses.
