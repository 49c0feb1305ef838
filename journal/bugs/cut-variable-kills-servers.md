# One value in a `variable` before a cut `lossy` killed servers

**Found by** an independent model tester of steps (`faults/isolation/cut_variable_kills_servers.py`).

The connector stepped for ever with no request, and each step dropped a copy of the value, which stayed on the heap.
[Dropped items](dropped-items-kill-servers.md) has the cause of the deaths, the fix and its test. The folder that 0.2.0 left starts, and the connector can be undeployed.
