# A dead way to a live leader cost a client 10 s

**Found by** a model developer, with a paused server behind a load balancer (`one_address_serves_all --way balancer --fault pause`), and with one of a server's two addresses (`dead_way_delays_put`).

**Cause.** A client cannot tell a dead way from a slow transfer. So a connection that had ever sent a large value, or any Python reader's, stayed for 10 s. Behind a load balancer it asked nobody meanwhile.

**Tried and undone.** Moving after 1 or 2 s fetched slow items twice, and sent slow puts again. In the first version of the fix, a relayed Python reader fetched part of an item twice. The wrong guess was that its pings came too seldom. The leader had counted only the requests that it read, and it reads none while a response waits.

**Fix.** [The leader says whether it still hears the old way](../slow-transfers.md#asking-the-leader), in all three libraries. The two scripts' waits fell from 12.3 and 10.4 s to 1.6 and 1.4 s, in one run each.

**Cost.** `Opened` has a new field. A leader of 0.4.0 leaves it out, so the wait stays 10 s there unless another server takes the lead.

**Tests.** Those scripts, and `test_a_dead_way_is_soon_left_though_it_has_carried_large_values`.

**What remains.** An independent model tester of the fix (`second_dead_way_delays_put`) found that a second dead way cost 10 s while one large put waited. Now [the third costs 4 s](stalls-restart-large-put.md), and later ones up to 10 s.
A way that drops only answers costs 10 s too (`--way answers`), since its leader still hears the pings.
