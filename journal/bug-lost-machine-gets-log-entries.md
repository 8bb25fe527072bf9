# A machine that was declared lost still got log entries

A model found this by reading 82e9f125, and another showed it in the simulator.

**How it showed.** A running machine was declared lost. After the log had the order, its peers sent it 77 log messages during one refresh and the next 5 s.
An entry with a refresh has that seat's encrypted update, so a thief could have kept its shares current until the leader's window was full. The honest machine's shard did not advance, and no test plays that thief.

**Cause.** Members dropped its messages, but sent entries to every reachable seat that was neither expired nor fenced.

**Fix.** They send none to a seat that is declared lost. A seat with a pending replacement still gets them: its order may be withdrawn, and `declare-lost` is the order for a stolen machine.

**Test.** `TestMachineThatIsDeclaredLostGetsNoLaterEntry` failed before.
