# Stolen TLS keys help a corrupt leader to freeze a seat

A [model's review](control-plane-review-3.md#open) found it by reading, and another model reproduced it in the simulator. It is open.

**How it shows.** A member is cut off, and 4 connections without any member key claim that its entries are compacted. It signs a rejoin, times out, and continues with its log. A corrupt leader logs that rejoin later, and the member freezes its own seat.
It did so after partitions of 2, 10 and 40 s. `TestTLSKeysCannotFenceAnIntactMember` is expected to fail.

**Cause.** A member that lags cannot verify its peers' present keys, so it believes their heartbeats. After it has resumed, it takes its own rejoin for a thief's.

| option, not built | what it lacks |
| --- | --- |
| Believe only authorized heartbeats | A restored disk would need an operator. |
| Derive the nonce from a stored secret, and recognize it | A thief with a copy of the disk has that secret, and would no longer be frozen. |
| Store each signed nonce before sending it, and rejoin again instead of freezing | A rejoin discards the log. The leader could collect 4 members' rejoins and log them together, and no quorum would remain, whereas freezing leaves 4 seats. It needs a limit like that. |
