# The baseline

The tag `baseline` is **4d15ec37dc7b**, the first commit at which 28 nodes with 100,000 keys and a refresh interval of 60 s held
2,000 signatures/s for 3 minutes, with 2 nodes killed midway. A member coordinates there, on library arithmetic.

| measure | that run, on a busy shared host | 3 runs of `scripts/benchmark/compare.sh version`, on an idle machine |
| --- | --- | --- |
| signatures | 360,000, none invalid or refused | 80,000 each, none invalid or refused |
| oldest share | 46 to 49 s | 42 to 43 s |
| p50 | 2.2 to 2.4 ms | 2.3 to 2.8 ms |
| p99 | 204 to 214 ms | 4.6 to 5.4 ms |
| CPU per signature | 3.45 ms | 3.96 to 4.37 ms |
| CPU per refreshed key | 0.18 ms | 0.17 to 0.19 ms |
| CPU per created key | 0.93 ms | 0.75 to 0.76 ms |

The first p99 shows the host's other load. Compare versions with the second column's method; [release-measurement.md](release-measurement.md#against-the-baseline) has the comparison with the first release.
