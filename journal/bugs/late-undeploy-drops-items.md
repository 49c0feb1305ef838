# One `undeploy --force` acted twice

**Found by** an independent model tester of changes and moves (`faults/operations/late_undeploy_drops_items.py`).

**How it showed.** The command's first server was paused, and it repeated itself at another. The name was deployed again and given 20 items. The server
woke and undeployed it again. A `deploy` undid a later one in the same way.

**Cause.** The catalog went by the connector's name alone.

**Fix.** Each call has an id, which its repeats share, and the catalog saves the latest 256 before they act. A known call gets its first refusal again, and
does nothing once a later call has the same subject. Over HTTP the server makes the id, so the caller's repeat has another. An unknown call therefore
does nothing if it reached the cluster over 0.5 s before the last one for its subject. A request that is read after a stall counts as old as the stall.
This covers `deploy`, `undeploy`, `move`, `drain`, `remove` and `balancer`.

**Cost.** One more commit of the catalog for each such call, and two for a refusal. The calls lie among the catalog's settings, so its format is unchanged.

**Test.** `ChangesTest`.

**What stays.** A call over HTTP, or from an older client, that [the network holds](network-holds-request.md) is the same as a new one.
The 0.5 s, and a guess across failovers, left [a window](held-undeploy-after-catalog-failover.md) that has been closed since.
