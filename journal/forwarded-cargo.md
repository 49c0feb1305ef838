# Participants forward a round's cargo

The manual has [today's rules](../docs/internals/forwarding.md). This page has the reasons.

## The problem

On 80 two-core machines the hottest `clearance` [set the p99 at 800,000](where-the-time-goes.md#release-060), and fell behind at 1,000,000. Its coordinator sent 93 MB a second, and such a machine is marginal from 60 to 97.
No move helps, since a region has one coordinator.

## Who sends an item

These are the bytes on each server's sockets, in items of 512 bytes. Nine servers ran on nine shared cores, with three sites and the balancer off.

| Connector | Server | Copies before | To whom | After |
|---|---|--:|---|--:|
| `clearance`, at 55,000 | The coordinator | 4.12 | Two participants, and two followers | 2.15 |
| | Each participant | 1.02 | Its reader | 2.04, or 1.02 if it is a follower too |
| | Each follower | 1.03 | One [fed](follower-delivery.md) reader | 1.03 |
| `manifest`, at 87,000 | The leader | 2.07 | Two followers | The same |
| | Each follower | 2.05 | Two fed readers | The same |

So framing is 2 to 3%, and no copy goes where it is not needed. Only the division of the copies among the machines was left to change.

## Options

Only the last was built.

| Design | The coordinator's copies | Why not |
|---|--:|---|
| One participant passes the prepare on to the other | 3 | A hop more in each vote, and those hops [cost twice their delay](hops-of-a-cut-put.md) there. |
| One follower passes records on to the other | 3 | A commit would always wait for the first, where it now takes the quicker of two. |
| Both | 2 | Both costs |
| Followers pass the cargo on to participants | 2 | Every vote would wait for a follower, which nothing waits for today. |
| Prepares have no items, and far readers are fed by the coordinator's followers | 2 | It alone saves copies in all, 6 for 8. But a participant must be able to [log its share at any moment](../docs/internals/deferred-shares.md#when-it-is-logged-in-full), so every reader of a ledger would have to know of placeholders. |
| **Participants pass the cargo on to followers** | 2 | Chosen |

The chosen one adds no hop to any path. A round waits for its participants anyway, and the cargo reaches the followers in the time that the votes take.
It lies below the engine and below Raft, so it is no further way of committing. With a follower at each participant's site, an item also crosses between sites twice in place of four times.

**Finding the items in the record.** Matching bytes, as a compressor does, would have needed no word from the engine. It would also have found `bench`'s padding, which is copied from one text of 128 KiB, and so shown a gain that real items do not have.
The engine compares objects, and only with the next item of each round in the record.

**Knowing that the follower has the cargo.** Its acknowledgement would come after the record is due, for all but the nearest follower. So the leader assumes it, and the follower waits.
Dropping an early record at once would need no timer, but a follower that wakes from a pause reads the leader's small messages long before the participants' large ones.

## Measured

No run had a violation. Each figure is from one run, and times are in ms.

**With small uplinks.** [A script](attempts/capped-uplinks.txt) gives each of nine servers 30 MB a second, and runs `hot-cut` for 8 s after 6 s of warm-up. The limits are 14,200 before and 27,200 after.

| Offered | Before: completed; p50; p99 | After |
|--:|---|---|
| 12,000 | All; 28; 44 | All; 28; 43 |
| 18,000 | 14,168; 1,868; 3,015 | All; 23; 32 |
| 24,000 | 14,189; 3,129; 5,767 | All; 22; 32 |

**Under faults.** [A script](../faults/saved/forwarded_cargo_under_faults.py) breaks both routes at once, pauses a follower, and kills a participant and then the coordinator. The broken routes cost one wait of 231, and no wait was over 293.
