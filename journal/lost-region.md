# The fleet without its largest region

## Questions that one machine cannot answer

The peak of the target needs about 100 cores for the nodes alone, and one machine has 32.

1. Do 280 nodes of 2 cores refuse no signature at 20,000 per second, half of them ECDSA, while the region of 3 seats is away for longer than the reserve lasts? Where does the time go then?
2. Do 1,000 clients with 280 connections each start, and what do they cost?
3. How small can the machines be, whose tunnels use their own cores? A tenth of the fleet answers this first. With 1,000 clients on 4 generators, each node and each generator has as many connections as in the whole fleet.
