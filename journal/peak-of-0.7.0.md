# Faults at the peak, beside 0.6.0

[Performance](../docs/performance.md#at-the-peak) has the figures. The builds ran in turn on an otherwise idle machine, and none of the 24 runs had a violation.

| Cases | Against 92546c5a | Seconds that the cores waited for the host, in each pair of cases: 0.6.0; this build | A write to disk, ms |
|---|---|---|---|
| The two kills | b4c1308e2 | 6.5, 3.2, 3.8; 3.0, 6.7, 1.7 | 0.2 to 0.5 |
| The stop and the new cluster | 85bcbb3e1 | 1,719, 29, 5; 15, 22, 2 | 0.3 to 1.5 |

Both builds came before a new leader's [window](flow-control.md) began at 8 MiB, which was not measured.

**What was gained.** All six kills of 0.6.0 had a second wave of waits, of 260 to 1,250 ms, from [the balancer's moves](relief-by-need.md). That is gone.

**What was not.** The first second after a kill has a wait of 570 to 740 ms with both. On this quiet host 0.6.0 did far better than in the runs that set the targets, where it waited 1.8 s or more.
The gains that the other pages show came on crowded cores, where [unread sockets](waits-between-servers.md) and [recompilation](no-speculation.md) cost seconds.
The stop and the new cluster take about as long as before.

**What it cost.** A calm second's p99 rose by about 5 ms at 450,000 and about 20 at 500,000. The cause was not traced. The candidates are the compiler's flags, which cost a put 4%,
the window, and a balancer that now waits 20 s before it evens out machines that keep up.
