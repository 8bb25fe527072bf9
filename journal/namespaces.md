# Namespaces

## Problem

A credential's roles covered all keys. In a trial, a fee payer's credential signed 100 ETH from the treasury.

## Design

A key's record has one namespace, and a credential a list. A request that names a namespace is checked with its role, at the API and in the log. A request that names a key is checked against the record: by each signer, by the log, by `GetKey`, and before any reply from the log.

| option | verdict |
| --- | --- |
| The namespace in the key ID | Rejected. Existing IDs have no room, and the record must have it anyway. |
| The namespace in the record's CBOR part | Rejected. A list of a small namespace passes over all records of a group, and would decode each. It is a plain field, which a record of the default namespace omits. |
| The nodes fill in a credential's only namespace | Rejected. The same signed statement would name other keys after the credential is added again with another list. The SDKs fill it in, and sign it. |
| `key_not_found` for another namespace's key | Rejected. Whoever has the ID knows that the key exists, and `Probe` says so without a credential. `permission_denied` names the cause. |

The default namespace adds nothing to any digest, so the labels, request IDs and keys of earlier releases stay.
A request ID belongs to a credential and not to a namespace. Repeating it in another namespace is a conflict, so it gives no key a label there.
The role `read` of a limited credential does not cover the status, which lists the keys whose delays a recovery has ended.

`BenchmarkCheckNamespace` took 0.37 to 0.51 µs for the last of 100 credentials and of 16 namespaces. For 4 signers that is 0.6 to 0.8% of a BIP-340 signature's 243 µs.
`scripts/benchmark/authority.sh` gave 0.988 and 1.009 times the CPU time without a namespace, in two runs on a real group. An identical control gave 1.005 and 1.014, so it resolves only about 2%.
