# A call got another call's reply

**Found by** an independent model tester (`faults/clients/call_gets_another_reply.py`).

**How it showed.** A name asked at two ports that share a mailbox, and a call at the second got the late reply from the first. At a connector with a key, a service put each reply under an id of its own, and two calls got each other's.

**Cause.** A reply was known by its `seq`, but a name has numbers of its own at each port and partition. They also begin anew after `forget`, and go back with a restore.

**Fix.** Each opening of a caller begins its numbers at a random one below 2^49, in the record that begins its generation. An old reply then meets a call with a chance of 2^-49 for each call under way.

| Tried or weighed | Why not |
|---|---|
| Take the partition from the request's key | It left the two ports, which no field of the stamp told apart. |
| A `session` in the stamp, and the `seq` alone where no other port stamps | It was built. A service that left `session` out could still answer a request from before a `forget`, a restore or a renamed port. |
| Always require `session` | A service that copies the `seq` would get no reply through, and nothing would say why. |
| Jump forward at each opening | A restore takes the jump back, and random jumps use up the 53 bits of a JSON number. |
| Begin at the time of day | It rests on clocks, and two partitions open at the same time. |

Numbers may go down, as they do after `forget`, since the generation keeps late requests out.

**Test.** `call_gets_another_reply.py` and `old_reply_answers_renumbered_call.py`, both ways.
