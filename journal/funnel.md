# The funnel's waits

## The problem

`funnel` at one site made 56,200, 48,500 and 34,400 steps a second in three runs, and the slow ones had not been profiled. It is a closed loop, so its
rate is 400 over a put's wait.

## Why runs differ

Three more runs of ddb0321 on a quiet 32-core machine made 45,100, 45,500 and 48,800. In each the machine was over 60% idle, and no thread of a server or of the
load was busier than 55%. So it was not [pressure](pressure.md), which was the guess, nor any one thread.

The rate was still climbing when the warm-up's 10 s ended. The three runs measured 33,000, 42,000 and 46,000 in their first second, and 52,000, 47,000
and 47,000 in their last. The slowest start was on a machine just booted, whose host also kept it waiting most. That probably explains the run of 34,400 too.

## Attempts

A put waited for the gap between the hub's records twice: once to be planned, and once to be decided. Rules took turns every 3 s within each of three runs
of 42 s (2a7ca66 has the switches). Each figure is the mean of two to four seconds, in thousands of steps.

| Rule | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| As before | 54 | 51 | 53 |
| Steps fire between records | 59 | 55 | 59 |
| Frames do not count as load, which shortens the hub's gap | 57 | 53 | 59 |
| Both | 63 | 57 | 65 |
| Both, but steps fire so only below half pressure (kept, 95db537) | 62 | 58 | 66 |
| Both, with the pressure gauge off | 62 | 58 | 66 |
| Both, and every request wakes its shard | 64 | 59 | 67 |

The last gains 3% for a wake-up on each request, which every busy workload would pay for. Firing between records makes more and smaller rounds, so it stops
under pressure, where Quaymark on small machines needs the opposite.

At 95db537 three runs made 55,900, 63,200 and 63,600; the host kept the first waiting. Quaymark at 120,000 had a p99 of 87, 51 and 50 ms, in turn with
132, 69 and 51 at the commit before the trial (268dc58). The host eased through those six runs, so they show only that it is no worse.
