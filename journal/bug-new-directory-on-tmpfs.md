# Bug 1.13, first half: a new data directory on tmpfs is accepted

A model found it on real processes. The check was skipped if the directory did not exist. It now examines the nearest existing ancestor, at the cost of a few system calls.
Another model found that a running node skipped it when it reopened its stores, so each opening now repeats it.

`TestMissingDataDirectoryOnTmpfsIsRefused` and `TestReopeningRefusesADataDirectoryOnTmpfs` fail without their fixes. Both scripts and their controls pass.
