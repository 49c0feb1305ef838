# Partitions on 80 small machines

**Question.** Eighty two-core machines [held 600,000](release-on-small-machines.md) while the mean server took half a core, and then the two hottest connectors gave out.
Partitions divide those. What do the 80 hold with `keyed`, and what gives out next: the mean machine's cores, its uplink, a few slow machines, or the balancer?
One machine cannot tell, since its one disk is the limit near 600,000, and its loopback costs nothing for each packet. Fewer machines cannot, since each would have other numbers of clients and neighbours.
