# Requests that lapse wait for seconds, and end as `unknown`

A model that measured 0.6.0 found it. In `tows`, a cut row whose steps need three writers, requests with timeouts of 50 and 70 ms waited 12 to 15 s, and a quarter ended as `unknown`. Nothing had failed.

## Causes

The guess from reading was the second of these. `LapsingRequestsTest` then showed four more, and the first in a plain cut `sync` too.

| Cause | Fix |
|---|---|
| A client's requests are settled in order, and a verdict waited until no round held an earlier one. Under load one always did. | The next request is judged all the same. If it has no step, its lane *drains*: no further step uses it until those rounds are over. A step that waits for that keeps its other ends, or its two partners would drain by turns for ever. |
| One waiting order gave a step to every lapsed offer, and the pile then gave one to every later order. | A batch of lapsed requests takes a `Census` of how far all lanes reach. It is refused once it has no step among those. |
| A share could reach the home before the verdict or decision that it relied on, and its round failed. | A verdict waits until the decision is saved, and a later share until the verdict is sent. This is also the cure for [doomed rounds](doomed-rounds-starve-far-writer.md). |
| Patience let an offer claim its neighbour, though that had dozens to spare. A backlog of orders got one step in a round. | A claim stops only a step whose backlog could use the end up. |
| A row was a tree, whose bound grows with the square of its depth. With the four fixes above, orders still waited 0.5 to 2 s. | A row becomes a mesh on the same terms as a ring, unless every step needs its root. |

`tows` places only its tugs, so its orders share one shard and it is a star. The test's row, with each order beside a tug, was a wrong guess at that shape. A first rule made a mesh of the star of nine too, and its p99 was 400 to 640 ms.

The longest wait in `Lockstep`, in ms, at three sites with 7 ms for a commit:

| Shape | Before | With the first three fixes | With all |
|---|--:|--:|--:|
| Row of 7, for 3 s | 2,413 | 1,533 | 261 |
| At 20 times the rate | 2,217 | 950 | 274 |
| Row of 12, at twice the rate | 2,771 | 1,871 | 258 |
| Ring of 7, a mesh already | 813 | 246 | 246 |
| Ring of 4, a tree, at twice the rate | 888, in 2 s | 594 | 179 |
| Puts that lapse before a cut `sync` | 359 | 88 | 88 |
| Takes that lapse behind a cut `lossy` | 1,443 | 137 | 137 |

## Options

| Option | Verdict |
|---|---|
| Let a step use only requests that waited together | On paper. Pollers on two shards, and takes that stay for a retry, need later partners. |
| Have the home hold a share back until the refusals before it are made | On paper. Nearly every round would wait for the decision on the one before, and they would queue without end. |
| Make each refusal a step of a round | On paper. It needs no pause, but a refusal would cost a round, and fail with it. |
| Count a partner as late if its lane has been empty | On paper. In a mesh under load, a lane that keeps up is never empty. |

## On a cluster

Nine servers at three sites shared ten cores, and each run took 12 s. None had an `unknown` or a violation. 0.6.0 had 1,072 steps a second and a p99 of 8 to 12 s in the first row.

| Shape | Requests a second | Steps a second | p99, ms | Longest |
|---|--:|--:|--:|--:|
| `tows`, two runs each | 5,000 | 1,121; 1,112 | 250; 210 | 346; 285 |
| | 10,000 | 2,207; 2,185 | 210; 168 | 253; 208 |
| Closed to a ring | 5,000 | 1,108 | 204 | 256 |
| | 10,000 | 2,203 | 206 | 253 |
| With nine tugs | 6,500 | 1,413 | 176 | 216 |
| | 13,000 | 2,857 | 183 | 213 |

## Cost

A client whose requests lapse runs in batches of one round. Otherwise a step pays one test for each of its ends.
These ran once each, on ten cores beside other work, so the differences are noise. They include the [change to the search](unread-bookings-search-every-pair.md).

| Workload | Before | After |
|---|---|---|
| A quarter of Quaymark, 120,000 a second on 3 servers | 32.7 µs a put, p99 72 ms | 32.5 µs, 66 ms |
| `funnel` on 12 servers | 12,172 puts a second, p99 65 ms | 12,831, 62 ms |
| `corridor` on 12, at 10,000 | p99 92 ms | 52 ms |
| `ring` on 12 | 696 puts a second, fairness 0.41 | 723, 0.41 |

## Tests

`LapsingRequestsTest`, `lapsing_requests_wait_for_verdicts`, and `sim/seeds lapsing`. The simulator's bound had started each request's clock when it came first in line, and no client had over 12 open. With a rule for backlogs the old code broke it in 7 seeds of 30, with 300 open. That first rule also failed three seeds that had no such backlog, and now asks that the request itself is long overdue. With 100 open, the old code breaks it in seed 7.

**What remains.** A row of up to five stays a tree. With `--patience 0`, its root then borrows the ends anew for each step, and one of five had waits of 1.3 s. That is within the tree's bound.
A verdict that is too costly for a turn takes no census. And takes that have a step with a [starving low put](../choice-of-root.md#gaps-in-a-far-high-stream) wait as long as it does.

**Area:** progress
