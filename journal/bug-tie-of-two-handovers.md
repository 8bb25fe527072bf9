# Open: a tie between two changes of operators

A model found it on real processes. Two directories gave different `set-operators` orders, 3 members held each, and the seventh was lost. No order succeeded, and the group had no leader. The keys still signed.

**Cause.** Each side's document is approved by operators whom the other has replaced. `RemoveForgeries` ignores such a document unless 4 members hold it, so no resolution is proposed.

**Attempt.** Without that filter, `Reconcile` proposed a resolution of the tie in a unit test. But if only the rival's 3 members claimed to have applied their order, it discarded the directory's own handover.
Three corrupt members with the former operators' keys can make that claim, and a handover exists to distrust those keys. The attempt was not kept.
Always keeping the directory's own operators was not tried. It would still merge the rival's replacements and CAs, and each directory would propose another resolution.

`TestPushResolvesATieOfTwoHandovers` is expected to fail.
