# An undeploy answered 404 to a request that had fired

**Since then:** [The 404 for names that 0.2.0 undeployed](old-undeploy-hides-outcome.md) is fixed too.

An independent model tester of changes and moves found it in 0.2.0. During a plain `undeploy` of a `sync` over two sites, puts were
acknowledged while their takes got 404 (`faults/all_or_nothing/undeploy_hides_fired_step.py`).

## Cause

Freezing ends all sessions, while rounds in flight still finish and save their outcomes. The repeat then found no port, although the shard
kept its outcome. Any answer that was lost just before an undeploy, or before a change that removed its port, had the same end.

## Fix

A layout lists its closed ports, with the shards that keep their outcomes. A request for one goes there, and a `ClosedSession` answers it
from those outcomes. Only a request that has no outcome gets 404. While the outcomes are between shards, the answer is unknown.

## Cost

The catalog keeps a line for each closed port that had clients. A 404 for such a port needs its shard's leader.

## Tests

`ClosedPortsTest`, over HTTP and gRPC.

## What is left, and what was set aside

The first version let a stream open on a closed port every time. Clients ask again for a while after a 404, and each opening began that
wait anew, so a waiting `take` never ended. A stream that has been told that the port is gone is now turned away (`Dismissals`).

It also made a 404 into a 503 at a server that had not heard of the undeploy yet, since the shard's redirect to the closed port counted as a try that
may have acted. The kept outcomes settle that, so their 404 now stands. `HttpApiTest` showed it now and then.

Keeping sessions open until their rounds end would have mended the script, but not a lost answer. `done` and `resume` still get 404 on a
closed port, which breaks no promise: the port is gone, neither call has acted, and the outcomes are there when it is deployed again.
The 404 for [repeats for a name that 0.2.0 undeployed](old-undeploy-hides-outcome.md) was a known issue.
