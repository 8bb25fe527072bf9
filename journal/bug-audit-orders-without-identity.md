# The audit trail names the wrong approvers, invents an order and omits others

Three model testers found these on real processes. Another model fixed them.

**How it showed.**

- A node was down during two orders. `audit query` printed the first twice, once with the approvers of the second.
- A node started without its log, and recorded a readmission that nobody had ordered.
- After `declare-lost`, `readmit` and `declare-lost`, the query ended with the readmission.
- The query skipped a linked directory without a gap.

The seeded test then showed a fifth: the nodes of other groups learn of an order for a seat from the next version, and named that version's approvers.

**Cause.** A line was the difference between two topologies, and the query took equal lines for one order. Neither knew of orders.

**Fix.** `Signed.ListChanges` takes a document apart into its body, its revocations and its orders, and gives each difference the ID and the approvers of its own.
What a node has not seen is a summary, without approvers. A document that only lacks something changes nothing, unless the running member has dropped it.

The query reads all such lines first. It prints each order once, and a summary only for a value that no order has set. Each range of a version or serial that no order covers is a gap, so orders that cancel each other show too.

| option | verdict |
| --- | --- |
| Count equal lines in each directory | It cannot tell a sum from an order. Kept only for the files of earlier releases, whose sums the query infers from skipped versions and serials. |
| Record nothing until the member has rejoined | A power cut or a restored disk also starts a member behind its audit log. |
| Never record a document with lower serials | A withdrawal that the log refuses would stay in the record. |
| Keep every order in the document | It changes the log, and the document has a size limit. |

**Cost.** Each new body is compared twice. The query keeps the distinct lines of orders in memory.

**What remains.**

- An order that supersedes two conflicting versions has lines for each, with their old values.

The gap for a lost group, the wrong approvers of a missed revocation, and the false readmissions in earlier files, were [fixed afterwards](bug-audit-names-approvers-of-next-version.md).

**A wrong lead.** By reading, a restart dropped the spooled lines of orders for seats. Only release 9fe3d9d wrote a spool, and each of its orders raised the version. `TestOrderForASeatSurvivesACrash` covers the present store.

**Tests.** `TestQueryHasEachChangeOnceIfOneNodeOfEachGroupSawAll` and `TestQueryOfAnyNodeInventsNothingAndReportsWhatItLacks` compare the query with a seeded run of real audit logs, whose nodes are absent, wiped and restarted.
They, `TestQueryJoinsTheOrdersOfEarlierReleases` and `TestQueryFollowsSymbolicLinks` failed before. `TestAuditQueryHasEachChangeOfARandomRun` makes the comparison on real processes.
