# A call got another call's reply

**Found by** an independent model tester (`faults/clients/call_gets_another_reply.py`).

**How it showed.** At a connector with a key, a service put each reply under an id of its own. Two calls got each other's replies.

**Cause.** Each partition has its own numbers, and the caller took the partition at which a reply came for that of its request.

**Fix.** The request's key, in the stamp that the reply carries, gives the partition. A reply without it is unawaited.

**Still open.** A name also has numbers of its own at each port. If it asks at two that share a mailbox, a late reply from one can be taken for a call at the other (`--way ports`).
A stamp does not name its port, and numbers cannot skip, so no reply tells the two apart.

**Test.** `call_gets_another_reply.py --way partitions`.
