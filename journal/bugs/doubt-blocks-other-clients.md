# A step in doubt held up all the clients of its port

**Found by** an independent model tester who checked a record of clients' requests (`faults/progress/doubt_blocks_other_clients.py`).

**How it showed.** The shard that decided a step was cut off. A new reader of the step's port, whose item lay in a buffer on the same shard, was refused after 10 s.
The script first cut one link. Relaying round a broken link hid the bug from it, so it now cuts off a site whose part cannot fail over.

**Cause.** Rounds held a whole end for one coordinator, although a use of a port concerns one client's lane.

**Fix.** When a decision is half a second overdue and another client waits, the lanes that the rounds use are set aside, and the port is free for any coordinator.
Uses of different lanes commute. A reason does not commute with them, so a port with a lane aside is no reason: a `lossy` before it waits rather than lose. A new
leader that finds two coordinators' shares at one port sets the earlier ones aside again. Nothing new is logged or sent.

**Rejected on paper.** Holding lanes from the start. Offers, mirrors, pledges and the order of rounds all rest on one owner for each end.

**Cost.** None until a decision is overdue.

**What stays held.** The client whose request is in the step, since its operations complete in order. A buffer, for the same reason. A port on whose whole state the step relies.

**Tests.** `DoubtTest`, all failing without the fix. The simulator's progress check used to excuse a whole port in doubt, and now excuses only the clients in doubt.
