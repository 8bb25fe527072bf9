# The KMS endpoint

No existing tool connected without an adapter. The agent now serves three operations of AWS KMS; [agent.md](../docs/agent.md#aws-kms-clients) describes them.

| decision | reason |
| --- | --- |
| It is part of the agent, not of a node. | The agent already holds a credential, verifies signatures and confirms keys. A node would have to hold shared secrets. |
| The agent signs a request again with AWS's own `aws-http-auth`, and compares. | Canonicalization is where implementations of Signature Version 4 differ. |
| Only loopback addresses, without TLS. | The protocol does not authenticate responses, so a remote caller could be given another public key. |
| A request can be replayed for 5 minutes, as with AWS. | A replay signs the same message again. |
| `alias/LABEL` with keys of two schemes is refused by `GetPublicKey`. | A choice would give some users the wrong address. `alias/SCHEME/LABEL` selects one. |
| `DryRun` is refused. | Only the signers know whether a request succeeds. |

`test/chains/kms_test.go` signs with the AWS SDK for Go, and with `cast` if that is installed. No real KMS was compared: the encodings and errors follow its API reference.
