# The agent ended when the reader of its log had exited

A model found it on real processes: `dilmun agent` died of `SIGPIPE` at its next warning. The same fix for nodes had missed the agent.

**Fix.** The agent ignores that signal, at no cost. The private agent of the TypeScript SDK writes only to its parent, and must end with it.

**Test.** `TestAgentOutlastsTheReaderOfItsLog` fails without the fix. The finder's script passes.
