# Two pages differed on whether a client's death withdraws its request

**Found by** an independent model tester of the clients, once.

**How it showed.** A service died just after its leader was killed. Six of its timed high puts fired over 13 s later. docs/clients.md said that the death of the process withdraws a saved
request. docs/promises.md, to which that sentence links, says so only of a connection to a live server, and that a request with a timeout needs no lease.

**Cause.** No server has a connection to such a client, so none sees it die.

**No fix can exist.** Take two runs in which the leader is killed. In one the client then dies, and in the other it is cut off. The servers get the same input in both. In the second the promises
demand that the request waits on until its timeout, since a `lossy` would otherwise lose an item. So it waits on in the first. [A close at a stalled server](closed-put-fires-after-outage.md) is alike.

**What changed.** Only docs/clients.md, which now states the condition. `test_giving_up_a_silent_socket_withdraws_nothing_and_dying_without_a_name_does` in the conformance suite covers a death while connected.

**Since 0.6.0** this is [promised behaviour](../twin-runs.md), and the script checks it with and without `stay`.
