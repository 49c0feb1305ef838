# Durable waiting

## Problem

At 080e06c waiting requests lived only in the leader's memory. After a failover, a port without requests counted as unknown for 0.4 to 1 s,
or for 10 s if the last leader had named a client as waiting. Scripts from outside showed that no length was right:

| Case | At 080e06c |
|---|---|
| A take waits at a server that is paused | A `lossy` dropped the item after 10.5 s. |
| The take's reader is gone for good | A step that did not need it was held for 10.2 s. |
| The forwarding server is killed | The take was withdrawn, and the item dropped. |

**The wrong guess**, in [the failover journal](failover.md#a-clock-is-not-enough), was that logging requests costs a record before each take.
Takes are numbered, so any number of them is one effect, and nothing has to wait for it.

## What is saved

The options were weighed by reading, and only the chosen ones were built (0e16037).

| Option | Verdict |
|---|---|
| Every waiting request | Each put that waits would be logged once more, for nothing at most ports. |
| Every port of a region with a `lossy` or a priority | Safe and simple, but it saves the values of low puts and of a broadcast's input. |
| The ports that a rival step can reach | Chosen. Quaymark has none. Ten thousand takes cost under 40 bytes of log. |
| Mark a port when it first serves as a reason | Too late: a failover before that has erased its requests. |

The first version of the search passed 5,000 random connectors against the reference semantics, and failed 2 of 200,000. The one that was examined had a
blocked filter beside a high input, which is no reason if *any* item that reaches it would be dropped. Reading the reference again showed a second gap:
opposed priorities are waived only if the whole region has no other step. With both added, 0 of 600,000 fail (e4cef2a). The list errs on the side of saving.

A fragment knows only its own rules, so the compiler makes the list. Parts that 080e06c stored have none. Guessing from their own rules missed ports in 401 of
600,000 cases, and saving at every cut port for good would tax an upgraded Quaymark. So they save everywhere until their root has seen the whole region.

## How it waits

A second kind of request, with no session, would have needed its own timeouts, gaps and rules for rounds. Instead a session that loses its
client stays on its requests, and a new leader makes such sessions from the log. The rest of the engine does not know the difference.

| Question | Choice | Why |
|---|---|---|
| A timeout after a failover | It starts afresh. | Clocks of two servers cannot be compared, and logging the time that has passed would keep idle shards busy. It ends late by what it had waited. |
| `resume` | It withdraws all the client's saved requests. | A restarted writer may use its next `seq` for another value. |
| A later request waits, and an earlier one is missing | The later one has no [receipt](stay-and-receipts.md), and does not count. | The missing one may never come. Up to 0.5.0, steps waited 2 s for it. |
| A reader is over its limit of kept bytes | The port is unknown only while it has a take waiting. | A reader that had left blocked a `lossy` for ever. |

## Keeping a place

With 400 writers at one merger, 294 were served too early after a failover: the new leader ordered them by the arrival of repeats and offers.
Logging arrivals would cost every port. Instead a repeat, or an offer to a new parent, carries its age, and 0 of 400 are early (e4cef2a).
Ages are good to about a link's heartbeat, 100 ms. Only a client's first operation under a leader may claim one, so nobody jumps the queue twice.
An HTTP client that repeats by itself, because its own server died, has no way to give an age.

## What the simulator found

Its new oracle holds a `lossy` to each request from the commit that saved it, where the history checker allowed 2 s. One seed in 6,000 then showed
an older gap: a delayed round could serve a newer take and miss an older one. The oracle was at first narrowed to let that pass. It is strict
again, and [the gap is closed](one-instant.md).

## What ends a saved request

- **A change redirects each client once**, at its end. A request that comes during those few commits is saved as the new ports open, which is before any step. The first step also waits up to 1 s for redirected streams to send theirs.

| Event | A saved request |
|---|---|
| Its timeout passes, or its client cancels it | Is refused, or during a change withdrawn and answered as `unknown`. A timeout runs from the last arrival of the request, and starts afresh at a failover. It limits the wait for partners: across a cut, the [verdict comes later](../docs/api.md#http). |
| Its client closes the connection to a live server, or dies so that its system does | Is withdrawn, unless it was told to [stay](stay-and-receipts.md), or the client has repeated it on another connection. Over HTTP, the server carries the withdrawal to whichever server leads by then. |
| Its client [resumes](../docs/api.md#generations) after a restart, or is erased | Is withdrawn. |
| Its lease runs out | Is withdrawn. |
| A server crashes, stops, pauses, is cut off or loses the lead | Waits on. |
| The server ends a stream that is silent, stalled or in error | Waits on. |
| The client closes its connection to a server that stands still for over 0.5 s, or within 0.5 s of its waking | Waits on. |
| A client library gives up a silent socket to dial afresh | Waits on. |

A withdrawn request may be repeated. At all other ports, a request stops waiting when its connection or its leader is lost, since no
step can rely on that.

## Saved requests

The compiler follows flow from each `lossy`'s output and each high input through the whole region, and lists the ports that a rival
step could draw in. Only those save requests. A cut part that 0.1.0 deployed has no list, so it saves at every port until its tree's
root finds that the region has no such channel.

| Rule | Why |
|---|---|
| Changes are written after the turn has fired, as runs of seqs with one timeout, asker and value. | A request that is served at once costs nothing, and a thousand takes are one effect. |
| A withdrawal is in the same record as any step or share that relies on it, or an earlier one. | A failover cannot bring back a request that a saved step has passed. |
| A session whose way to its client has broken is *detached*, and waits on in the client's place. A new leader makes such sessions from the log. | Order, timeouts and rounds work as for any request. |
| In an overloaded leader's inbox, a connector's saving ports have a share of their own. Its later requests, and other shards' later messages to it, follow theirs. | A flood at another port delays no save, and nothing passes a request that is about to be saved. |
| A repeat replaces detached askers. | Its own timeout counts, and closing it withdraws the request. |

A repeat at any port says how long it has waited, and an offer to a new parent gives each place. With the logged places of rivals, that keeps the order of service through a failover.

A saved request is stamped with its connector's *logical time*, and keeps that place whatever its repeats say. No time of day is read.

| Rule | Why |
|---|---|
| A leader starts the time after the latest in the part's log, and counts on with its monotonic clock. | New requests follow the saved ones, however long the outage was. |
| Parts tell their neighbours the time when they greet them, after a jump, and at most every second while they stamp. Each jumps to a later one. | Stamps on different shards compare to within their messages' way. |
| At a jump, restored requests keep their stamps and grow older. The others keep their ages and are stamped again. | Those were stamped on a time that lagged. |
| An unsaved rival's place is logged too, after 50 ms. A repeat without one moves the time on until it is behind all that have one. | An age cannot be compared with a stamp once no leader has kept the time. |
| The repeat of a request that was stamped on arrival tells the time exactly. | The ages that `why` shows then include the outage. |
