# Idle clients cost a busy one its nonces

A model suspected it by reading, and the simulated network shows it.

**How it showed.** Beside 4,000 idle clients on one of 4 signers, a burst of 300 Schnorr requests got `no_quorum`.

**Cause.** Beyond 65,536 issued nonces, a signer keeps only each client's last 32. The few nonces of each idle client reached that limit, and a busy client has up to 256 in flight.

**Fix.** The limit counts only the nonces beyond 32 per coordinator. **Cost:** up to 131,072 more nonces per scheme, at 4,096 connections.

**Test.** `TestIdleClientsCostABusyClientNoNonce` failed before.
