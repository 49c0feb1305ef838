# The client says what a close means, and hears when it counts

## Problem

In 0.5.0 a `lossy` could lose the item of a live reader in six ways. Each came from a guess about a client, and each guess had a timer:

| Guess | Timer | It failed when |
|---|---|---|
| A library whose connection closed may be redialling | 1 s, then a lease | It needed longer, or spoke HTTP (`proxy_reset_loses_item --way http`) |
| Take 2 shows that take 1 is on its way | 2 s each, 4 s in all | Take 1 came later |
| A leader that is new may have lost takes that a new `lossy` should see | 1 s | The repeat came later |

The timers also held steps for clients that had died. [Twin runs](twin-runs.md) prove that no length is right, but only for an interface in which the client says nothing more.

## Rules

| Rule | Why |
|---|---|
| A close withdraws no saved request that was told to `stay`. | One bit tells the twins apart. |
| The flag belongs to the request, and the log has it from level 3 on. | A repeat without it, or a forwarder's withdrawal at a later leader, must not undo it. |
| A receipt names the last `seq` up to which all are saved or settled. | A request behind a gap is offered to no step, so it must not seem to count. |
| A request that times out without a verdict waits on while a later one has its receipt. Its client hears `unknown` once. | Withdrawing it would open a gap that the client did not make. |
| For the same reason, a lease does not end a request before one that has time left. | A request with a timeout is promised to need no lease. |
| A change that adds a `lossy` or a priority logs its new saving ports with the pause. Running again erases that. | A later leader saves too, and a change that is called off needs no order to undo it. That also withdraws what absent clients had saved (`failover_in_refused_change_keeps_take`). |

`Gaps`, `closeInDoubt`, the redial wait and the wait for anyone are deleted.

## Options

All were weighed by reading, except where a result is given.

| Option | Verdict |
|---|---|
| `stay` for every request | Tried in a throwaway patch: `closed_put_fires_after_outage` fails, since over HTTP a close is the ordinary way to withdraw. |
| Let the named clients of 0.4.0 and 0.5.0 stay unasked | No. Their manual says that a death withdraws. So a close withdraws their requests, and they lose their second to redial. |
| Honour `stay` over HTTP at level 2, by sending no withdrawal | No. At a port that saves nothing, a change could then keep a closed request. Only the leader knows the port, and one of 0.5.0 obeys any withdrawal. Streams need no withdrawal, so they stay at any leader of 0.6.0. |
| Begin such a change only once the old leader has led for a lease | No. It would delay a deploy by up to 10 s for takes that never had a receipt. |
| Refuse the timed-out request that others wait behind | No. A partner may be waiting for it, and then a refusal is false. |
| Give that request to a stand-in session | No. The close of its real session would miss it, and its put could fire later. |

## What could not go

| Kept | Why |
|---|---|
| `Liveness` | A request without `stay` is promised that only a close "to a live server" withdraws it. `WaitingTest.aServerThatWakesToClosedSocketsWithdrawsNothing` holds it to that. |
| `ForwardedRequest.resumeAfter` | A `resume` may still leave out its generation. The second step is what keeps one that a paused server held from ending a later session (`late_resume_ends_session`). |
| The wait for [streams that were sent away](awaited-clients.md) | Their request did reach a healthy cluster, which is promised to save it promptly. |

## Wrong guess

Deleting `Gaps` seemed to cost only takes that had no receipt. But it had also covered gaps that the server made itself, when it gave up a timed request between two others. That is the fourth rule.
`ReceiptsTest.aTakeThatTimesOutBetweenTwoOthersLeavesNoGap` shows it.
It had covered the turn in which a cancelled request awaits its refusal too. The server has the next request then, so the port counts as unknown for that turn, with no timer.

## Cost

A killed named client's saved requests can fire until their timeout or lease ends, and their outcomes wait under its name. A stream at a saving port gets one more small response for each batch that has to wait. Other ports pay nothing.
