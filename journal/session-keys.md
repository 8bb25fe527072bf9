# Session keys

## Problem

In a trial, a trading bot had to be a full owner, and removed the user's passkey and recovery owner in 35 ms. A PSBT with 200 inputs took 200 passkey prompts.

## Design

An owner signs a certificate for a session key, and each request carries it. The log stores only a generation per key, so a delegation needs no entry, and a wallet without sessions takes no byte.

| option | verdict |
| --- | --- |
| Session keys in the key's record | Rejected. Each delegation would be a change, and each record would grow. It would allow revoking one session alone. |
| A counter as the generation | Rejected. A page that controls the prompts could have the next generations signed ahead. It is a hash of the log instead. |
| A field of its own in the request | Rejected. It needs a new version of the signing messages, which the released SDK lacks. Inside `owner_signature`, a session key is an ordinary signer for every SDK call and chain adapter. |
| The generation in the attestation | Rejected. The released SDK could then not confirm a key after `SetOwner`. The SDK requires its 4 attested answers to agree on it instead. A false one only makes a certificate invalid. |
| `RevokeSessions` as any other change of an owner | It would have ended a pending recovery, and the suspension of a pending deletion. It now changes only the generation. |

The first version ended sessions at the entry of `fleet recover`. Its test showed that members sign between the order and that entry, with a session whose revocation the lost logs had. A signer now declines session keys in that time.

## Cost

A signer keeps the hashes of up to 65,536 valid certificates, so a request costs one verification. `BenchmarkVerifySigner`, portable build, one core of a busy machine, 3 runs:

| signer | µs per request and signer |
| --- | --- |
| Ed25519 session key | 59 to 63 |
| P-256 session key | 92 to 96 |
| passkey | 111 to 141 |

The first request of a session also verifies the owner's signature, once on each signer.

`scripts/benchmark/authority.sh` alternates the three on a real group with 4 cores. In two runs, the nodes' CPU time per BIP-340 signature was 0.93 and 0.95 of a passkey's with a P-256 session key, and 0.82 and 0.92 with an Ed25519 one.
