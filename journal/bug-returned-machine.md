# A returned machine freezes its seat, or never expires

**The freeze.** A model found it on real processes. After a reversal, the former machine replayed its successor's rejoin, took it for a thief's, and froze the seat that had the fourth share.
It now rejoins if the roster has another key at that entry, and a pending order names its own. `TestRejoinOfASuccessorFencesNoFormerMachine` failed before that, and three cases of the finder's script pass.

The rejoin gives up the machine's log, so it needs 4 other logs, as the reversal did. Ignoring the entry would not, but the machine could then vote in a term in which its successor has voted.

**The vacancy.** The model that fixed the freeze found this by reading. If the successor never rejoined, the former machine returned without a rejoin. The seat stayed vacant, and a vacant seat never expires.
From log format 4, a current report in a tick ends the vacancy. A reviewing model noted that the seat then needs a settled index, or the compaction index would fall to 0.
`TestReturnedMachineCountsAsAbsentWhenItStops` failed before the fix, and `TestReportEndsAVacancyAndKeepsTheCompactionIndex` is new. It was not shown on real processes.
