# Takes that the log lacks

**Problem.** A `lossy` spares a take that is saved, or whose client is [awaited](awaited-clients.md). A reader that has sent a take cannot see which of these holds, and a later put can still be lost.
Two such windows are closed: [a stream that opens in a handover](bugs/handover-misses-late-stream.md), and [a parked take in a failover](bugs/failover-loses-parked-take.md).

Since 0.6.0 the reader can see it: a take counts from its [receipt](stay-and-receipts.md). The proof below is why nothing earlier can be promised.

## What remains

In each row, a put comes at time 0, and the servers that run get the same input in both runs until time T. In the second run nobody wants the item, so promise 5 makes the put complete by some bound.
Let T be past that bound, and the first run loses the item. So some timer must decide, and only its length can be chosen. `UnheardTakeTest` has both runs of each row. The put completes, and the reader can tell that its take did not count.

| Window | In one run | In the other | Waits |
|---|---|---|---|
| A paused server | A take lies in its socket until T. | The socket is empty. | Not at all |
| A failover just before a change adds a `lossy` | A take waited at the old port, which saves none, and is repeated at T. | No take was sent. | Not at all; [1 s](bugs/failover-as-lossy-is-added.md) in 0.5.0 |
| A redirect | The reader has sent a take, and its network stalls until T. | It has died. | 10 s |
| An expired token | The reader gets its next token at T. | It gets none, and the old one may take no item. | 10 s |
| A gap | Take 2 has come, and take 1 comes at T. | Take 1 is never sent. | Not at all; 2 to 4 s in 0.5.0 |

The same holds for a high put and a low one.

## What would narrow them

These were weighed on paper. Some were [tried later](#attempts).

| Idea | Verdict |
|---|---|
| Ask every server for its unread requests before each loss | A paused server that the step does not need would stop it, against promise 5. |
| Name every open stream in the log, and await it after a crash too | It covers a paused leader, though no forwarder. Each reader that died with its site would hold the `lossy` for 10 s, where no step may be held while clients repeat. |
| Let old ports save from the start of a change, and not from its end | The window only moves to a failover just before the change. To close it, every port would have to log its requests. |
| Read a redirected stream to its end, and tell the successor what came | A take that did reach the old leader could then count for its own timeout. This part of the third row is not forced. It matters only for a timeout over 10 s whose client hears no redirect for 10 s. |
| Await a client whose token has expired for its take's whole timeout | Someone who has lost access could stop the writers for as long as they had asked, up to a year. |
| Let a take behind a gap get the item | Outcomes would no longer follow their seqs. |

## Check

A model that did not write it checked this argument by reading. It held for three rows.

| Window | Verdict | Proposed |
|---|---|---|
| A paused server | It holds, and a take that is not saved does not count. | Nothing |
| A failover as a change adds a `lossy` | **Not shown.** The argument forces a timer, but not one of length 0, as it then was, and promise 4 covers a request that a fault has erased. | Save from the start of such a change, and begin it only once the old leader has led for a lease. The old connector runs meanwhile, so no step is held. |
| A redirect | It holds for a take that no server got. | Read the redirected stream to its end, as above. |
| An expired token | **A choice.** That take is saved in both runs, and the interface does not list a token's end among the withdrawals. | Refuse the put, in place of losing its item, until the take's own timeout. Writers would get answers, but could still be kept out. |
| A gap | It holds, but 2 s is a choice. A port then had one timer for all its gaps. | A wait for each client, under a cap for the port: [done](bugs/old-gap-uses-up-wait.md), with 2 s in place of the proposed lease. |

## Attempts

Each was built on the engine, run in the simulator, and undone. The timed takes asked for 120 s.

| Built | Result | Verdict |
|---|---|---|
| A client whose token has expired is awaited for its take's timeout. | A put completed 120 s after the expiry, and a timed one heard `unknown`. A take without a timeout gained nothing. | Failed: a reader without access stops the writers. |
| The same, but timed puts are refused after 10 s. | They were, though a put at a `lossy` always has a step. One without a timeout waited as long as before. | Failed likewise. |
| The old part logs the timeout of a take that crosses the redirect, and its successor waits so long. | It worked only between the freeze and the export of the clients. Later, and in a handover, the wait stayed at 10 s, and once the old part was gone the write threw. Where it worked, a reader that never returned held a put for 120 s. | Failed: the old leader has no log to write to, and the successor cannot see the reader die. A relay of the whole stream to the successor was not built. |
| Old ports save from before the pause, under a leader that has led for a lease. | After one failover the take got its item at once. One that was sent between two failovers still had only its second. | It helps, and [0.6.0 has it](stay-and-receipts.md#rules), logged and without the wait for a new leader. |
