# A change keeps its ports open

**Problem.** A frozen part turned requests away, and [the new one waited 2 s for them](bugs/change-forgets-arriving-take.md). So a timer decided whether a `lossy` lost an item, and it did if a client was slower.
At ports that save nothing, repeats raced and a younger writer could go first (`new_leader_passes_older_writers --fault change`).

**Choice.** The state travels in two portions. Items, cells and outcomes cannot change in a drained part, and may be large, so they go first, while the old ports stay open. Names, generations, dones and saved
requests follow once those ports have closed. Meanwhile the new leader parks its sessions, and makes their calls before the first step.

| Rejected on paper | Why |
|---|---|
| Open old and new ports together, and merge | A repeat, withdrawal, resume or done at the new part would each need a rule to beat the older copy. Parking gets that from the order alone. |
| Park for the whole transfer | Nothing would be saved for as long as the items take, which can be many seconds. |
| Send the ports first and the buffers later | Buffers would fill under a live part, and values that they share with outcomes would be doubled. |
| Turn clients away in the short gap | They pause between tries, so the race would only be shorter. |
| Let a paused part refuse | A take would be refused beside a full buffer, and the outcomes that were sent would be out of date. |
| Pass on all requests at plain ports | A reader that died as it was redirected would swallow a window of items. With only its first take, it is one item, which is kept under its name. |

Even that one item [broke a promise](bugs/dead-client-outlives-change.md), so a stream's first request is no longer passed on at a plain port.

**Old data.** The stored stage `FROZEN` still means closed ports, and the open one is the new `PAUSED`. So a change that an earlier release left half done takes no request at a part whose successor
is whole already. `Effect.Returns` is read and ignored.

**Cost.** Two more orders in a change, and one in an undeploy. A lane that inherited a request stops saving once that is gone, so later puts pay nothing.

**Left.** A request in the redirect is saved after a few commits, not one. [The log names its client](bugs/failover-loses-parked-take.md) after one, so a failover in those lets no step pass it.

A history has no receipt of a save, so `verify` still holds a `lossy` to a take from 2 s after it was sent, which covers a failover. The simulator knows each save and allows nothing.
`faults/delayed_or_refused/lossy_under_changes.py` has no faults and allows 300 ms: 0 violations in 1,217 operations and 12 changes. Release 0.3.0 passes it too, by waiting: on the same busy cores its `deploy` commands took a median of 6.5 s, against 3.9 s.

**Tests.** `ChangeTest`, the simulator's redeploys, and `faults/delayed_or_refused/failover_in_change_keeps_takes.py`, in which 0.3.0 loses the item past 8 of 8 takes. The planted bugs are `close-ports-for-change`, `refuse-while-paused`, `never-park` and `lose-places-in-change`.

## Changing a connector

1. The catalog's leader *pauses* the old parts, waits for their rounds to end, and counts what they hold. `Succession` pairs the buffers
   and cells of the two flat connectors by their ports and channels.
2. Each new part's leader fetches its items, cells and outcomes from the old shards, in records of up to about 2 MiB, ordered so that a
   shared value travels once. A failover starts that again. The old ports go on saving requests and withdrawals.
3. The catalog sends clients to the new parts. The old ones are *frozen*, which closes their ports.
4. The new parts fetch the clients' state: names, generations, dones and saved requests. They open paused, and run once all have.

| Rule | Why |
|---|---|
| A paused reading half takes no items, and the new buffer gets those of both halves. | Gigabytes may have yet to cross. |
| A paused part refuses nothing and erases no outcome. | The outcomes that it has exported stay true, and it cannot tell whether a request has partners. |
| A new part *parks* sessions until it has the clients' state, and then makes their calls. It turns one away past its timeout, or past 8 MiB in all. | A repeat or withdrawal follows the older copy, so nothing is merged. |
| As it freezes, a part saves all requests at the ports where its successor will, and each HTTP client's first at the others. A repeat unsaves that one. | A new `lossy` spares the takes that waited, and the order of service does not rest on which forwarder returns first. |
| At those other ports, a stream's requests end with the stream. Their repeats say how long they have waited. | No server sees a redirected client die, so none could withdraw them. |
| The new parts run once the streams that had a request, or were at a saving port, have each sent a request there, or after 1 s. | A younger request or a `lossy` would otherwise win the race with their reconnect. No saved request rests on that second. |

## A wide connector's pause

**Problem.** When one party joined 10,000, the ports waited for 2 s (`benchmarks/change`). Times are in ms, from single runs on a busy machine, for the first change and the second.

| Change, added up | Pause | What it took out of the pause |
|---|---|---|
| None | 2,153; 2,342 | |
| Compare the connectors, try the new one out, and read its definition once, all before the pause | 1,033; 829 | 790 for the comparison, 180 for the trial, 270 for four readings |
| At level 3, a record leaves out the ports and buffers of a layout that its row had before | 949; 724 | Two records of 4 MB, each written and parsed |
| Send the new parts ahead; ask only whether a part has drained; count only the ports when they close | 784; 598 | Three passes over the part's JSON, and two reports |

What is left follows the width too: 90 to build the regions, 70 to judge 10,000 empty buffers, and four counts of them.

Not built: installing the new parts before the pause, which needs a further state that every refusal and forced undeploy must undo; and patching only the regions that differ, which needs a second way to carry items over.
