# Owner types and proof of possession

## Problem

At 51e2c67 a credential with only `sign` could give any ownerless key an owner, including a public key whose
private key nobody has. An owner cannot be removed, so the key was locked for good. The same could happen by
mistake: the type followed from the length, and half of all compressed secp256k1 keys are P-256 points. Half of all
x-only keys also decode as Ed25519 points, which the report of the fault did not mention.

## Owner changes

A first owner needs `operate` as well as `sign`. A replacement needs only `sign`, because the current owner signs.
The new owner signs the same statement, so its proof is bound to the cluster, the key and the request, and it also
proves the type.

## Creation

| option | result |
| --- | --- |
| Require the owner's signature. | Each batch, redirect and retry has another statement, so a phone would be asked several times, before the key holds anything. |
| Always require a type. | Breaks every released program that creates an owned key, and repetitions of released request IDs. |
| Accept untyped Ed25519 keys in the prime-order subgroup. | Breaks no correct Ed25519 owner, but 1 in 16 x-only keys still passes. |
| Make `EncodeOwner` return SubjectPublicKeyInfo. | Recompiled programs need no change, but comparisons with `Key.Owner` or with stored bytes turn false silently. |
| **A field `owner_type`, required if the bytes are also a secp256k1 key.** | Chosen. About half of the untyped owners are refused, with an error that names the field. |

The log makes this check after it has looked for an earlier outcome, and the type is not part of the body digest.
A repetition of a released request ID therefore returns its keys, with or without a type.

## Later kinds of owner

Stored owners are unchanged: 32 or 33 opaque bytes in the slot, which attestations cover and released SDKs pass
through. Every other length is reserved for encodings that start with a type byte, such as a WebAuthn credential
or a set of owners with a recovery owner. `owner_type` is a string and `new_owner_signatures` is a list, so those
need no new field to be set, and no migration of stored keys.
