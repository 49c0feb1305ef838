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

At 26,000 the p99 was 62. Offered 40,000, it completed 26,546, so it does not fall back to four copies when it is behind. At 12,000 that build did not forward yet.

**On 80 two-core machines,** under Quaymark at 800,000. These are the hottest `clearance`'s coordinator over minutes, in two runs with different hosts, so only the bytes compare exactly.

| | MB/s to peers | Cores idle, of 2 |
|---|--:|--:|
| Before | 92 to 94 | 0.3 to 0.7 |
| After | 48 to 55 | 0.4 to 0.9 |

All servers together were spared 120 MB a second, and 97% of what was forwarded was used. One cargo was missed in three minutes, during the warm-up.

**What it costs.** Six servers ran on nine shared cores, with forwarding on and off. Loopback has no uplink to spare, so this shows only the price.

| Workload | | Servers' µs a put | Bytes; packets a put | The busiest server's MB/s | p50; p99 |
|---|---|--:|---|--:|---|
| `hot-cut` at 44,000, side by side. The participants were followers. | Off | 36.2 | 4,213; 0.18 | 93 | 20; 28 |
| | On | 37.3 | 3,209; 0.16 | 49 | 21; 28 |
| `quarter` at 200,000, in turn. The cores were overfull, and both were catching up. | Off | 25.6 | 3,042; 0.12 | 140 | 58; 3,097 |
| | On | 26.9 | 2,892; 0.14 | 106 | 59; 295 |

A participant that is no follower sends a message for each round, where the leader sent one for each record. That is why a server forwards only from 8 MiB of cargo a second, where rounds fill their packets.
The first rule went by all that the server sent, which would have had half of 80 machines forward their small connectors too.

**Under faults.** [A script](../faults/saved/forwarded_cargo_under_faults.py) breaks both routes at once, pauses a follower, and kills a participant and then the coordinator. The broken routes cost one wait of 231, and no wait was over 293.
In a second run, with the later rule, the longest was 363. The cluster simulator forwards from the first byte, and 450 seeds pass. It has few large items, though: 150 of them restored 98 messages, and missed no cargo.

## The hottest `manifest` stays at two copies

Its three machines send six copies, so only more machines or fewer bytes could help. Neither was built.

| Design | Why not |
|---|---|
| A fourth machine feeds readers | It gets each item once and sends it twice, so the most stays two. Less needs each item stream split among several helpers, and a hop more in each commit. |
| One follower passes records on, and the other feeds three readers | It would spare the leader, which is the fullest: at 70,000 it had 0.6 of its two cores idle, and a follower 1.0. But every commit would wait for one follower. |
| Compression | Below |

`bench` pads an item with six random bits in a byte, which it copies from one text. These are batches of 800 items on one quick core.

| Method | `bench`'s items: size; MB/s | With padding drawn afresh |
|---|---|---|
| Deflate, Huffman codes alone | 77%; 113 | 77%; 112 |
| Deflate, level 1 | 60%; 52 | 73%; 44 |
| Zstandard, level 1 | 29%; 445 | 71%; 284 |

The 29% comes from the copying, and would be a false gain. At 71%, a leader with 87,000 puts a second would spend 0.16 of a core to send 26 MB less.
On the small machines that much sending takes about 0.17 of a core, going by a follower that had 0.5 of a core less idle at 152 MB a second than at 73. So it would gain nothing there, and need a native library in each client.
