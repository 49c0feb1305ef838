# A Python program with a reader needed 10 s to get a relay

**Found by** an independent model tester of the clients (`python_reader_delays_relay`).

**Cause and fix** are those of [a dead way](dead-way-delays-put.md). That fix missed this case at first, since a relay drops the field on which the leader's answer depended.
