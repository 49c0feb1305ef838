# A caller never got the reply that a service had put

**Found by** an independent model tester.

**How it showed.** A connector with a `stamp` and a `mailbox` ran in partitions without `--key`. A service put its own replies, which went to the partition of the service's name. A caller listens only in that of its own, so most replies ended in `unclaimed`.

**Fix.** `deploy` names that port as one that means something else in partitions. With `--key`, callers listen everywhere, and a reply that comes through a `jobs` follows its ticket.

The first rule missed a reply port that has a `stamp` too. Such a port now counts if another stamped one leads only elsewhere.

A caller whose replies come from another connector listened there in the partition with its own one's index. It now listens in all of them.

Having every caller listen in every partition would also work. But each would then hold up to 1,024 sessions, and count towards the clients of every port, also where replies follow their tickets.

**Tests.** `SeparabilityTest` and `faults/clients/caller_misses_reply_in_other_partition.py`.
