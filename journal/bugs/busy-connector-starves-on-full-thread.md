# A connector with single steps starves on a busy server

On 80 small machines, the hottest `gate` fired 800 to 3,000 of its 13,000 steps a second for 45 s, and its puts waited 25 s. Its neighbours on the same shard kept up.
Once it had moved to another server, it fired 24,000.

A part that uses up its slice of 0.5 ms counts as *busy*, and was sure of only one slice in a turn. On that machine a turn came every 16 ms, so `gate` had 3% of the thread.
Connectors whose steps form runs never need a whole slice. So it was always `gate`, whose 39 writers take turns.

Busy parts together now get as long as everything else has taken since they last ran, up to 10 ms a turn. Where the thread has time to spare, a turn is as short as before. `FiringTest` has the case.

**Area:** progress
