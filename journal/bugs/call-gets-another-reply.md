# A call got another call's reply

**Found by** an independent model tester (`faults/clients/call_gets_another_reply.py`).

**How it showed.** A name asked at two ports that share a mailbox, and a call at the second got the late reply from the first. At a connector with a key, a service put each reply under an id of its own, and two calls got each other's.

**Cause.** A reply was known by its `seq`, but a name has numbers of its own at each port and partition. They also begin anew after `forget`, and go back with a restore.

**Fix.** A stamp has its writer's generation as `session`, which a caller draws at random for each opening at each partition. A reply without it counts only where the server says that no other port stamps.
A first fix took the partition from the request's key. It left the two ports, which no field of the stamp told apart.

**What remains.** A service that leaves `session` out can still answer a request from before a `forget`, a restore or a renamed port with a `seq` that is in use again (`old_reply_answers_renumbered_call.py`).

**Test.** `call_gets_another_reply.py`, both ways.
