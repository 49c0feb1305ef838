# Ballots made a put wait that a filter would drop

**Area:** progress

**Symptom.** A put that its own fragment's filters drop needs no other shard. With [ballots](../../docs/internals/ballots.md) it could still wait for as long as the coordinator was out of reach, which promise 5 forbids. No release had this.

| Cause | Fix | Test in `BallotsTest` |
|---|---|---|
| A port stayed pledged for up to 200 ms after its last step. A new leader then had to ask the coordinator before it used the port. | A pledge ends with the port's last round or ballot. | `aFilterDropsAPutWithoutTheCoordinatorOfAStreamThatHasJustEnded` |
| Such a put went on a ballot beside another client's stream, after the coordinator had fallen silent. | The fragment runs its filters on a client's first put of each ballot. | `orOfOneThatGoesOn` |

## Options

| Option | Verdict |
|---|---|
| The new leader drops such puts while it recovers the pledge. | Unsafe. A lost share may have used that `seq` with another value, and the put must then get a 422. |
| The pledge covers only the clients that the log knows. | Safe, but the stream's own client still waits. |
| [No ballots behind a filter](../attempts/no-ballots-behind-filters.patch) | It gives up the gain for every put to Quaymark's `gate`. |
| **Pledges end with their steps** | Chosen. A busy port always has a step under way, so only a put that finds its port idle crosses the cut four times. |

The simulator ran 13 ports with two rejoining filters each, with Poisson arrivals, a round trip of 20 ms and commits of 11. A put with a ballot takes 33 ms, and one without takes 55.

| Puts a second at a port | 200 ms of pledge: p50, p90, p99 in ms | Now |
|--:|---|---|
| 15 | 33, 56, 65 | 55, 55, 55 |
| 50 | 33, 33, 33 | 33, 55, 55 |
| 136 | 33, 33, 33 | 33, 40, 55 |
| 400 | 33, 33, 33 | 33, 33, 33 |
| 800 | 33, 33, 33 | 33, 33, 33 |

At 650,000 puts a second, the ports of Quaymark's coldest `gate` get 136, and those of its hottest 800.
