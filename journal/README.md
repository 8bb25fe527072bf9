# Journal

One file per design decision: the problem, each option with its numbers, and what failed. Figures here
belong to the commit that recorded them. Current figures are in `docs/performance.md`.

Figures marked "design study" come from prototypes and models that preceded this repository (one core of
a shared AMD EPYC host, Go 1.26.8, runs varying by up to 1.7 times). Models wrote this code and did the
reviews recorded here. None of those reviews is an audit.

Most commits that the bug files name were made after 6f5d503 and are now one commit, d6b95bd, so their IDs no longer resolve.

## Signing

- [Schnorr signing protocol and its coordinator](signing-protocol.md)
- [FROST3 against commit-reveal](commit-reveal.md)
- [The SDK as coordinator](sdk-coordinator.md)
- [One passive signing policy](signing-policy.md)
- [Choosing signers by their tail latency](signer-selection.md)
- [Tracing the misses of the p99](tail-latency.md)
- [Losing a region with 1,000 light clients](region-target.md)
- [Hedging, partitions and overload](hedging.md)
- [Admission: credits that signers grant](admission.md)
- [One rule for refusals: the backlog](backlog-rule.md)
- [ECDSA's windows across distance](ecdsa-windows.md)
- [The member path](member-path.md)
- [The cost of a refusal](cost-of-a-refusal.md)
- [The Go SDK's CPU time](sdk-cost.md)
- [Recovery and key replacement with hundreds of clients](recovery-under-load.md)
- [The CPU time of a Schnorr signature](schnorr-cost.md)
- [Curve arithmetic](curve-arithmetic.md)
- [Curve arithmetic in 8 lanes](curve-lanes.md)
- [The curve lanes on AVX2](curve-avx2.md)
- [The node's path of a Schnorr request](request-path.md)
- [CPU time per signature, and the 15% rule measured](cpu-per-signature.md)
- [Wake-ups at a group's share of the peak](wake-ups.md)
- [VOLEs from the other five members](helper-vole.md)
- [Size of the signing plane](signing-plane-size.md)
- [Size of the source](source-size.md)

## ECDSA

- [Threshold ECDSA](ecdsa.md)
- [The VOLE with digits](vole.md)
- [The CPU time of an ECDSA signature](ecdsa-cost.md)
- [The messages and sessions of an ECDSA signature with 4 members](ecdsa-messages.md)
- [The OT kernels on 512 bits](ot-kernels.md)
- [The OT kernels on AVX2](ot-kernels-avx2.md)
- [A review of the AVX2 code](avx2-review.md)
- [Cheaper base OTs](base-ot.md)
- [ECDSA in 3 message delays, and the cost around its rounds](ecdsa-tickets.md)
- [ECDSA's tail under faults, and the VOLE pool](ecdsa-tail.md)
- [A minimum reserve, the pool's cost, and a slow member](minimum-reserve.md)
- [OT on every core, behind the requests](background-work.md)
- [ECDSA across a long round trip](long-round-trips.md)

## Refresh and theft

- [Refresh scheme](refresh-scheme.md)
- [Key generation](key-generation.md)
- [Keeping the refresh interval under faults](refresh-under-faults.md)
- [Members switch an epoch together](epoch-switch.md)
- [A requested refresh that heals](healing.md)
- [The window of a stolen member key](member-key-window.md)
- [Leaks in the exchange](exchange-leaks.md)

## Log and recovery

- [Certificates, entries and the refresh record](certified-log.md)
- [One barrier for the old log formats](old-log-formats.md)
- [Log format 6](format-6.md)
- [When a started member may act on its disk](start-up-rule.md)
- [A witness that a copy has outdated](start-numbers.md)
- [How a member with an empty or old disk returns](rejoin.md)
- [Recovery orders that may be wrong](recovery-orders.md)
- [One recovery order, and no merge](one-recovery-order.md)
- [Signatures for an adopted state](signed-state.md)
- [The state in chunks](state-in-chunks.md)
- [Packed tables of keys and names](packed-tables.md)
- [Measuring absence](absence.md), replaced by [admission by evidence](admission-by-evidence.md)
- [What a corrupt leader may consume](leader-budgets.md)
- [The cost of catching up](catch-up-cost.md)
- [Repair, catch-up and spare keys of a full group](repair-pipeline.md)
- [What the control plane costs](control-plane-cost.md)
- [Splitting the member](member-split.md)

## Storage and network

- [Storage and erasure](storage.md)
- [Erasing deleted keys, overwritten blocks and copies in memory](erasure.md)
- [Files that go missing under a running node](missing-files.md)
- [Erasing a former machine's keystore](former-keystores.md)
- [What a node locks in memory](locked-memory.md)
- [Transport between members](transport.md)
- [Limits on unauthenticated connections](connection-limits.md)
- [The cost of a connection, and 1,000 clients](connection-cost.md)
- [Forgotten connections and silent nameservers](dead-connections.md)

## API and SDKs

- [Authorization, and what a client believes](authorization.md)
- [Final errors of changes](final-errors.md)
- [Placement of created keys](key-placement.md)
- [Endorsed steps, shortcuts and the conversion of early names](endorsed-steps.md)
- [The cost of a sign-up](sign-up-cost.md)
- [Labels, request IDs and owners that lost money](wallet-names.md)
- [Owner types and proof of possession](owners.md)
- [Passkeys, owner sets and recovery](passkeys-and-recovery.md)
- [A new client's first key](roster-proof.md)
- [The agent](agent.md)
- [The TypeScript SDK on the agent](typescript-on-agent.md)
- [The TypeScript SDK and the chain tests](typescript-sdk.md)
- [Overload in the TypeScript SDK](typescript-overload.md)
- [SDK arguments, HTTP/2 sessions and one retry table](typescript-input-and-sessions.md)
- [The default namespace](default-namespace.md)

## Operations

- [Provisioning and local clusters](provisioning.md)
- [Operator orders](orders.md)
- [Serialized orders](serialized-orders.md)
- [A term names what it supersedes](superseded-terms.md)
- [Orders by m of n operators](operator-quorum.md)
- [Binding operators to their cluster, and revocations beside orders](cluster-binding.md)
- [Dashboard, alerts and releases](operations.md)
- [What the operator is told: hung disks and the audit log](audit-log-changes.md)
- [Audit files that signing cannot erase](audit-files.md)
- [A lease for `node drain`](drain-lease.md)
- [Monitoring that believes no single member](monitoring-trust.md)

## Tests

- [The simulator](simulator.md)
- [CI on slow hosts](ci-on-slow-hosts.md)
- [Overload in the simulator](simulator-load.md)
- [A thief in the random seeds](thief.md)
- [Random orders](random-orders.md)
- [Fault coverage](fault-coverage.md)
- [Independent check of the promises](independent-check.md)
- [The reproduction scripts on the redesigned code](reproductions.md)
- [Faults on separate machines](machine-faults.md)
- [Load generator and history checker](load-generator.md)
- [Changes to fault tests](test-changes.md)

## Measurements

- [Goals, peers and placement](goals-and-placement.md)
- [The baseline](baseline.md)
- [280 nodes on one machine](one-machine.md)
- [Measuring the fleet on separate machines](fleet-measurement.md)
- [The fleet without its largest region](lost-region.md)
- [ECDSA with exactly 4 members](four-members.md)
- [Where the time goes in the main job](where-the-time-goes.md)
- [Measuring against the first release](release-measurement.md)
- [The figures of release 5de5922](second-release-measurement.md)

## Model reviews

- [Tests at the limits](limits.md)
- [Bugs that only the journal had](journal-only-bugs.md)
- [Review of the control plane](control-plane-review.md)
- [Second review of the control plane](control-plane-review-2.md)
- [Third review of the control plane](control-plane-review-3.md)
- [Binding keys to their creation, and its review](key-binding.md)
- [Importing existing keys, and its review](key-import.md)
- [Session keys](session-keys.md)
- [Namespaces](namespaces.md)
- [The KMS endpoint](kms-endpoint.md)
- [Querying the audit logs](audit-query.md)
- [Review of threshold ECDSA and of the client as coordinator](ecdsa-review.md)
- [Review of the VOLE, the OTs and the tickets](ecdsa-review-vole-1.md)
- [Second review of the VOLE, the OTs and the tickets](ecdsa-review-vole-2.md)
- [Two model reviews of the VOLEs from helpers](ecdsa-review-helpers.md)
- [Review of the reserve, the yields and the cheaper connections](signing-speed-review.md)
- [Review of layout, names and documentation](style-review.md)
- [Second review of the bugs that have no fix](limits-without-a-fix.md)
- [Where the documents promised less, or disagreed](weaker-promises.md)
- [A first use, from the docs alone](new-user-trial.md)
- [A manual of 30,000 words](short-manual.md)

## Bugs

Each fixed bug has a file `bug-*.md`. [Measured commits](measured-commits.md) has the cost of the fixes, [one table](known-bug-outcomes.md) the outcome of each bug that was known at 82e9f125, and [open leads](open-leads.md) what is still to be examined.
