# A change waits for the streams that it redirects

**Problem.** A stream ends when its old port closes, and its client sends nothing until the new port has opened. That raced with the first step. A `lossy` passed 2 of 334 takes that a library had been
given two commits before (`faults/delayed_or_refused/lossy_passes_redirected_take.py`), and at ports that save nothing a younger put went first (`faults/progress/change_reorders_streams.py`).

| Option | Verdict |
|---|---|
| Send requests before `opened` | It only shortens the race. A library has several openings under way, and each would carry puts that a cancel must then chase. |
| Pass the stream's request on | Tried: [a dead client's put fired](bugs/dead-client-outlives-change.md). |
| Hold each port until its own clients are back | A rival at another port passes meanwhile. |
| Wait a fixed time | That was [0.3.0's 2 s](bugs/change-forgets-arriving-take.md), paid by every change. |
| Thaw once the very streams that were ended have each sent a request | Chosen. |

0.3.0 set the last aside because an idle session never asks. Libraries now send a request on each new stream, if need be an empty one. A stream that never sent any is not waited for.

**Cost.** A change takes as long as its slowest client needs to return. No server sees a client die between two streams, so the wait ends after 1 s. Whoever comes later gets its place back by
`waited_ms`, as after a failover. The list is in the old leader's memory, so a failover in the change has the same effect.

Since 0.4.0, this wait only keeps the order of service. A `lossy` or a low input [awaits the client](awaited-clients.md) for its lease.

## The limit

| Limit | Reason |
|---|---|
| After a change, a step may pass a redirected stream that needs over 1 s to return. Its saved requests are never passed. | No server can tell a slow client from one that has died between two streams. |
