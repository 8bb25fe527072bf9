# Where the time goes in the main job

## Questions that one machine cannot answer

The main job has not run at full size since release 5de5922. 280 nodes and their clients need about 40 cores for the signatures alone, and one machine has 32.

1. Do 280 nodes with 3 million keys sign 20,000 times per second for 15 minutes, with 30% ECDSA and 14 nodes down, without an invalid signature or a refusal?
2. Where does that job's time go, and what fails first when the load rises, or when 3 zones are lost at a distance?
3. How small can the machines be? Their traffic passes through tunnels on their own cores, whose cost a local run does not show. A tenth of the fleet, on 18 machines of 2 cores, answers this first.

The first attempt at full size, on 180 machines of 2 cores, answered neither 1 nor 2: a wrong flag saturated its generators. The second uses 3 cores per machine, because some machines lost half of their CPU time to their hosts.
