# A large put began again for ever on connections that stall

**Found by** an independent model tester of the clients (`stalls_restart_large_put`). Each connection stood still for 2.5 s after every 800 kB. A put of 2 MB did not complete in 30 s, in which up to 28 MB crossed.

**Cause.** [The fix for a second dead way](dead-way-delays-put.md) left every silent direct way at once. Its wrong guess was that a way which the leader does not hear is dead, unless it is a relay.

**Fix.** Each way that is left [makes the next wait longer](../slow-transfers.md#asking-the-leader), in all three libraries. Relays need no rule of their own.

**Cost.** While one large put waits, its third dead way costs 4 s, and later ones up to 10 s.

**Not chosen.** Starting the count again at an answered ping. A ping may go ahead of the put, so its answer does not show that the value has arrived.

**Test.** `test_a_large_put_outlasts_stalls_on_every_way`.
