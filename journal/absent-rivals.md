# Younger requests wait for a rival that is on its way back

**Problem.** A new leader has the [places](logical-time.md) of unsaved requests, but not the requests. Until their repeats came, a younger one could take their partner.
Across a cut the gap was longer, since the parent forgets a fragment until its new leader has offered. It took no fault: a handover or a move was enough.

**Rule.** A request that is known to have waited, and is out of sight only because a leader has changed, is an *absent rival* (`AbsentRivals`). No younger unsaved request
fires with an end that it could use. Other steps go on. A request that is held back keeps its step, so its timeout does not refuse it.

| Out of sight | Awaited until |
|---|---|
| A request whose place is in the log | It is repeated, or for 250 ms and as long again as the outage. That ends 1.3 s after a failure, or lasts 1 s if the outage took over 2 s. |
| A fragment below that had offered requests, or one above that wanted an end | It is back in the tree, is silent, or 1 s has passed. |
| A vote, after its fragment has announced a handover or move | 500 ms have passed. Only then does it count as late. |

Where another fragment chooses among the rivals, the new leader makes its first offer only once the repeats are in. That is part of `Introductions`, and has their deadline.

| Option | Verdict |
|---|---|
| Save every request that has a rival | A dead client's put [would fire](bugs/dead-client-outlives-change.md). |
| Stop the whole region meanwhile | Steps would wait for a part that they do not need. |
| Wait for the client's lease, as [a `lossy` does](awaited-clients.md) | A client that died with its server would cost 10 s, and 2 s are promised. |
| Wait only once the link has a new session | Tried: `handover_passes_older_writer --way far` still failed one run of two. In the simulator, the vote is late before that. Hence the announcement. |

**Wrong guesses.** I took a place for a fixed ticket, but it moves when the logical time jumps. And the root could not hold a step back that a lower fragment decides, so it too waits in its introductions.

**Format.** `Offer.handing_over` is new. A parent of 0.4.0 ignores it, and passes the writer as before.

**Cost.** A client that is gone holds its younger rivals once at each change of leader within its lease.
