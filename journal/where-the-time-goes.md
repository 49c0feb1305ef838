# Where the time goes

**Question.** [Nothing above 600,000 was held](partitions-on-small-machines.md) on 80 two-core machines, though the mean server used half a core. What do the machines and the slowest puts wait for,
and which of a machine's 3,150 packets a second are needless? One machine cannot tell: its loopback costs nothing for a packet, and no host takes its cores one machine at a time.
