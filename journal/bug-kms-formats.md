# The agent misread the formats of AWS and systemd

Model testers compared the agent with the specifications.

| symptom | cause and fix | test that fails without it |
| --- | --- | --- |
| A credentials file with a trailing backslash gave a wrong secret. | The INI library joins lines by default. That is off. | `TestCredentialsFileHasNoContinuationLines` |
| A signed header with two spaces was refused. | The signing library only trims. The agent collapses spaces first. | `TestSignedHeaderMayHaveConsecutiveSpaces` |
| `Sign` gave `DisabledException` during a pending deletion. | Signers report one code for both states. The agent then reads the record, if it has the role `read`. | `TestSignReportsTheKeyStateAsKMSDoes` |
| An ARN of any service or region named a key. | Both are checked. The agent has no account, so it takes any. | `TestARNMustBeOfKMSInTheRequestsRegion` |
| A unit with two state directories gave the agent the path `a:b`. | It takes the first, as a node does. | `TestAgentUsesTheFirstStateDirectoryOfItsUnit` |

**Cost.** One read after a refused signature.

**Not changed.** A passkey's assertion with the backup state but no backup eligibility is still accepted, although WebAuthn refuses it. The owner's key has signed it, and no rule reads those flags.
A refusal would change a rule of the log, and could lock a key whose authenticator sets them wrongly.
