# A slow group recovers late from a partition

**Open.** A model found it when it ran `TestSlowGroupRecoversUnderLoad/20-partition` with other seeds, because seed 1 had a p99 of 95 to 97 ms against a limit of 100.

**How it shows.** 20 clients offer 80% of 1,000 signatures/s, and 4 members are cut off for 1.5 s. From 2 s after that no request fails, but the p99 of the next second was 118, 127 and 139 ms in 3 of 18 seeds. The median seed has 68 ms. Half a second later those three had 48 to 75 ms.

**Cause.** In the two seeds that were traced, the clients' queues are empty after 1.8 s, and requests need no second attempt. The rest of the delay is in the signers' queues, which drain unevenly.
A signer can serve 143 attempts per 250 ms, and got between 44 and 178: the clients seem to leave a slow signer together, and to overload the next.

**No fix was built.** It would change how clients rank signers, or how far the credits are cut after an outage. Both need the measurements of [the backlog rule](backlog-rule.md) and of [signer selection](signer-selection.md) again.

**Test.** `TestSlowGroupRecoversFromAPartitionWithEverySeed` is expected to fail. Any change of the group's messages has about 1 chance in 6 to make seed 1 of the older test fail too.
