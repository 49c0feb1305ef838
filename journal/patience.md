# Patience, and why it no longer grows

**Problem.** [Patience](../docs/internals/loans.md#patience) left out connectors on one shard, and never held a rival for over 1 s. So [a put with two partners starved](bugs/two-partner-put-starves.md) with default settings.

**Rule of 0.5.0.** It applies to every region of four ends or more. If a wait is in vain, and was shorter than the missing partner usually takes, the request's next may be four times as long, up to a minute.
The first such wait is repeated as soon as both partners have passed the request again. Later ones come when its age has doubled, as before. Each request begins anew.

| Option | Verdict |
|---|---|
| A default of one minute, reached in steps | Stored digests cover which settings differ from the default, so it cannot change. |
| Hold for a share of the request's age | On paper: a join that has waited overnight would stop a queue's first item for hours. |
| Double, and wait for the age to double each time | On paper: partners 3 s apart meet after 45 s. With the rule they meet after 18 s. |
| Grow whenever the wait was less than twice the partner's time | Two queues that one client serves in turn fell to 83% of their pace, where `WaitingJoinTest` demands 85%. |
| Let every patience grow | Whoever chose 100 ms did so for the rivals' sake. Any but the default is a hard limit. At first those above it grew too, until a reviewer held that against 0.4.0's manual. |
| Examine young requests on one shard too | Not tried. A wait takes a region off its fast path, and most such requests are served by chance. There the first wait comes at an age of 1 s. |

## What cannot be had

No rule both bounds the wait of an enabled step and serves every request whose step is never enabled. Suppose that the bound is B, and that a put needs places in two `fifo1`s, each with a rival writer.

- In one run, the first place comes at time 0, and the second never does. The rival's step is enabled and no older one ever is, so it must fire by B.
- In another, the second place comes at B + 1. Until B no server can tell this run from the first, so the rival has filled the first place by then.

The readers can repeat this with the roles swapped, for ever. Any number of round trips is such a B, so patience cannot fit within the bound on waiting. And some B must be chosen, since an enabled step must complete in bounded time. It is the connector's patience.

A second model looked for a rule that keeps 0.4.0's bound of 1 s, and checked this argument. It leaves out that the readers' takes could be held back too, which brings the places up to B closer.
That changes only the number: let the takes be sent 2B + 1 apart, whatever the answers. The first has fired by B, and the rival by 2B, before the second is sent.
Acknowledging the rival without using the place would exceed the buffer's capacity, and giving the put one place at a time would be half a step.

A rival's timeout is a B of its own: it must be answered in time, and may not be refused beside its partner. So within one shard, a request that has timed out is not held back, and [a wait that delays its verdict ends](bugs/patience-leaves-timeout-unknown.md).

## A hard limit

So any default gives one thing up. Without growth, that put starves for good. With it, a rival waits for up to a minute. Release 0.5.0 took the second for the lesser harm. That was the wrong guess:

- The rival's step is enabled, so the bound on waiting is promised to it. The put's step never is, and nothing is promised to it.
- Growth did not end the starving. It moved it to partners that come over a minute apart.
- It made the default the only value of `--patience` that meant something else than it said, so `999ms` was the way to ask for one second.

The patience is now the limit, whatever its value. Slow partners need a patience that spans them.

| In `TwoPartnersTest`, readers come every | Patience | The put is served | A rival is held back for |
|---|---|---|---|
| 0.2 s | The default | Within 2 s | At most 1 s |
| 6 s, on one shard or three | The default | Never; in 0.5.0 within 30 s | At most 1 s |
| 6 s, on one shard or three | 6 s | Within 30 s | At most 6 s |
| 20 s | 20 s | Within 200 s | At most 20 s |
