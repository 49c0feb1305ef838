# What the fixes of 0.7.0 cost Quaymark

Nine servers ran on a virtual machine with 32 AMD EPYC cores that did nothing else, in turn with 0.6.0. Each run had a new cluster and seed, and none had a violation.

```sh
benchmarks/cost --rate 600000 --warmup 30s --duration 20s
```

| Build | p99, in ms | Held | Processor time, in s | Time lost to the host, in s |
|---|---|---|---|---|
| 0.6.0 (92546c5a) | 101, 94, 81 | 2 of 3 | 1,579, 1,501, 1,545 | 22, 4, 6 |
| With the first fixes (05ecdfe5) | 121, 81, 92 | 2 of 3 | 1,473, 1,534, 1,541 | 38, 4, 5 |

The difference is within 0.6.0's own range. Each build's miss came in the run in which the host took most. Both wrote about 1,730 bytes to disk for each put, and sent about 2,960.

Quaymark has no keyed buffer, log or history, so this says nothing of those. Each bug's page names what its fix costs.
