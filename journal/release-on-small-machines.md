# Release 0.4.0 on separate machines

**Questions.** One machine holds Quaymark at 450,000 and is then limited by its one disk, so it cannot say whether 600,000 is in reach.
[The last run on 80 machines](runs-on-small-machines.md) failed on feeds that lapsed, and two fixes for that have run only on a simulated uplink.

1. Do 80 two-core machines now hold 400,000 and 600,000, and if not, which machine gives out and why?
2. Do the same machines hold `tenfold`, fail over in time, and come back from a power cut? Only real machines can lose unsynced writes.
3. What do 12 of them hold, and can 1,000 servers that each lead a shard run on the 80?

One cluster of 80 answers all three.

It did not answer the last: 13 idle servers fill a two-core machine. **A second cluster** of 80 eight-core machines asks whether anything but processor time stops 1,000 shards.
**A third**, like the first, asks whether the fixes to the balancer, the restart and the engine's thread are enough.
