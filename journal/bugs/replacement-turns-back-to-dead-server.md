# A replacement whose spare was away turns back to the dead server for good

A model that tested 0.6.0 found it. The only spare crashed while it fetched. The move was turned back to the old copies, of which Raft had already dropped the dead one, and was never planned again.

It has [the same cause and fix](death-in-conversion-is-never-replaced.md) as a death amid `copies 3`. A new plan also replaces all dead copies at once, since Raft can take none of them back.
While no spare is there, `status` still advises `recover`. `RepairPlanTest` and `replacement_turns_back_to_dead_server` show it.
