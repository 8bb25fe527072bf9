# TypeScript calls outlasted their timeouts (bug 4.10)

A model that did not write the code found these at 6f5d503.

| how it showed | cause | fix |
| --- | --- | --- |
| A call whose `ownerSigner` never answered did not end. | It awaited the signer alone. | `Channel.runCallback` also ends at the signal, `close` and the request's expiry. |
| A group without a quorum delayed another's signatures. | A burst became one batch with one response. | Each group has its own batch. |
| With a paused agent, 256 calls took 15 s. | A batch has up to 8 timeouts. | The client probes the agent during such a batch. |
| A call was not repeated after a second death of the agent. | Its reconnection deadline was set once. | Each connection clears it. |

The cost is up to 4 probes per `timeoutMs` for each batch above 32 inputs. An agent that stops during a batch is noticed within 1.25 timeouts.

`sdk/typescript/test/channel.test.ts` and the last test of `input-fidelity.test.ts` fail on the sources of 6f5d503. No protocol changed, so there was no design review.

The probe caused a regression, which [a later fix](bug-client-steps-exceed-timeout.md) ends.
