# Clients that were sent away are awaited

**Problem.** A healthy cluster ends streams: in a change, a move or a handover, and when a token expires. A request that crosses the redirect is read by nobody, and
[a `lossy` passed it](bugs/lossy-passes-slow-returner.md). An expired token's saved request could either [fire](bugs/revoked-token-gets-new-items.md) or be withdrawn, which lost the next item.

**Rule.** A client that the cluster has sent away is unknown, not absent, until it is back or its lease is over (`AwaitedClients`). Only steps that rely on an absence at its port wait.
The log names the client, so a failover or a second change waits too. With that, a saved request can always end with its token, whose number and expiry the log now has as well (`Bearers`).

| Rejected on paper | Why |
|---|---|
| Let the change wait 10 s | It stops the whole connector, and covers no move, handover or failover. |
| Go on reading the old stream, and forward what comes | Nobody would see that client die or cancel, so [its put could fire later](bugs/dead-client-outlives-change.md). |
| Await every stream after a crash too | A client that died with its server would hold a `lossy` for 10 s at each failover. |
| Pack the token into a request's ticket | 64 bits are too few for an id, an expiry and a number for the connection, so each would sometimes collide. |
| A new level of formats | Neither fix would hold until `upgrade --finish`. |

**Cost.** A client that dies as it is redirected, or an idle stream that is not opened again, holds such steps for 10 s. The libraries come back at once.
