# How fast a short command starts

A `put` loads about 9,000 classes (gRPC, Netty, Jackson, picocli) to send one message, and took 2 s. The table has the mean of 8
runs of `put queue/in 1`, taken one after another on a 32-core machine with a load average near 50. All use C1 only and the serial
collector.

| Cache | Wall | Processor |
|---|---|---|
| None | 1.98 s | 2.18 s |
| Ahead-of-time cache with linked classes (d591189) | 1.37 s | 1.96 s |
| Ahead-of-time cache without linking | 0.94 s | 1.58 s |
| Dynamic class-data archive (chosen) | 0.79 s | 1.34 s |

The ahead-of-time cache was expected to win. A class-loading log showed why it did not: it loads every archived class at start,
the server's too, and that opened and verified Bouncy Castle's signed jar. picocli's class files are too old for it to hold.
Turning off Netty's flight-recorder events, trimming picocli's converters and a smaller young generation made no difference.

Training takes 12 to 16 s, so it runs in the background at the lowest priority, and commands go without until it is done. Only the
command that was named is given to picocli, which otherwise reads the annotations of all of them.

Servers use G1 with a pause goal of 20 ms. That was reasoned, not measured against other collectors: a full collection by the
parallel collector stops a server for long enough to look like a failure.

A server that has a machine to itself never had an archive, since only short commands made one. Its first start now does too, where it can write its installation.
Until it is ready, a lone server took 1.7 to 2.2 s of processor time with the archive, and 3.2 to 3.3 s with no class-data sharing at all.

## When the cache is made

The first short command after a build trains a start-up cache in the background, for about 15 s, with a throwaway server on loopback.
