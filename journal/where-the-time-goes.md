# Where the time goes

**Question.** [Nothing above 600,000 was held](partitions-on-small-machines.md) on 80 two-core machines, though the mean server used half a core. What do the machines and the slowest puts wait for,
and which of a machine's 3,150 packets a second are needless? One machine cannot tell: its loopback costs nothing for a packet, and no host takes its cores one machine at a time.

**Second question.** On those machines the hosts took a sixth of the time, and most from the load machines. Is the miss the code's or the machines'? The skeleton runs beside it, and the load comes from machines with eight cores.
Do other gaps or another congestion control shorten the tail? They are switched every 6 s within one run.
