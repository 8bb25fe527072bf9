# The agent reported group 0 for every creation

A model found this. The agent never set `group` in the answer of `CreateKeys`, which the schema defines as the group of the last batch. It now takes it from the last key's ID.

`TestAgentReportsTheGroupOfTheLastKey` failed before the fix, which costs nothing.
