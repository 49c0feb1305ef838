# A drill went on while its server took over two shards

- **Found by** the audit of unreleased work, as its finding 30: a step took 2.17 s after a kill, though its shard was led after 0.44 s.
- **Cause.** The new leader went on with a drill for 8.7 s. That this caused the wait is inferred, and the case has not been met again.
- **Fix.** A drill ends when its server takes a lead.
- **Cost.** Such a server may be colder for the handover that it was drilling for.
- **Test.** `DrillTest` shows that a drill stops when told to. No test shows the wait.

**Area:** progress
