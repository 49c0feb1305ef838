# Followers feed a hot connector's readers

The manual has [today's rules](../docs/internals/feeds.md). This page has the reasons.

## The problem

On 80 two-core machines the mean one was half idle while the hottest connector's failed. At 300,000 to 600,000 puts a second, Quaymark's
hottest gets 26,000 to 53,000 items of 512 bytes a second, and its leader sent each to two followers and four readers: 85 to 170 MB a second.
Such a machine is marginal from 55 to 80. No move helps, since the connector is one region with one leader.

## Options

Only the last was built. The others were rejected by arithmetic or on paper.

| Design | Copies that the leader sends | Why not |
|---|---|---|
| As before | 6 | |
| Chain replication | 5 | It adds a hop to every commit, and leaves the readers. |
| The reader moves its whole session to a follower, which forwards its takes | 2 | A follower's failure would become the session's, with its withdrawals and leases. |
| The leader sends only each batch's steps, and the reader fetches values | 2 | A message from the leader for each batch, and a round trip more. |
| A feed, which the reader watches, asking the leader again if it stalls | 2 | The reader cannot tell a stalled feed from a quiet port without messages from the leader. Three clients would each need the timers. |
| **A feed, with the leader withholding what the reader confirms** | 2 | |

In the chosen design safety is one rule at the leader: an answer is confirmed or sent. The follower can only make an item arrive twice under
one `seq`, which clients already ignore. The price is a report from the reader every 50 ms, which mostly rides on its `done`.

## Measured

One `manifest` of Quaymark with its four readers, on `up --rtt a-b=4ms,a-c=10ms,b-c=12ms`, at fc1f137: 20 s of warm-up and 12 s of `bench`,
twice each. "Off" is `TIDELOCK_JAVA_OPTS=-Dtidelock.feeds.bytesPerSecond=0`. Processor time is in percent of a core.

| Puts a second | Feeds | Leader to clients, MB/s | Leader in all | Each follower | Leader's client threads | Leader's process | Put p99, ms | Delivery p99 |
|---|---|---|---|---|---|---|---|---|
| 26,000 | Off | 55, 55 | 84, 85 | 0 | 31, 23 | 93, 68 | 32, 37 | 35, 46 |
| | On | 0.2, 1.6 | 30, 31 | 27 | 18, 21 | 66, 74 | 45, 186 | 63, 209 |
| 53,000 | Off | 114, 113 | 175, 173 | 0 | 29, 37 | 92, 114 | 309, 203 | 330, 221 |
| | On | 0.4, 0.4 | 60, 60 | 55 | 23, 21 | 93, 88 | 65, 56 | 101, 76 |

- The leader sends about a third of the bytes. The readers split two and two.
- Delivery follows the put's answer by 18 to 37 ms at the p99, where it followed by 3 to 21.
- The machine had 32 cores and a load average of 56 to 104 from other work, so the waits say little else, and the processor times are rough.
  Sending on loopback without TLS is also cheap. The client threads saved about a quarter to a third, and each follower spent 7 to 14 there.
  What a small machine with a real network gains has to be measured on one.
- With a feeding follower paused for 4 s at 9,000 a second, its two readers' longest waits were 185 and 197 ms.

## What went wrong

The first version (fa9d29e) timed a feed by the wall clock. In a run at 53,000 with a put p99 of 770 ms, feeds lapsed 12 times and the leader
sent clients 12 MB a second. A stalled leader reads no reports and announces no commits, so it takes its readers back just when it is short of time.
It now leaves its own stalls out. A reader's stall still counts as a lapse, and costs the leader at worst what it sent without feeds.

## The thresholds

They are estimates. On the two-core machines a wake-up costs about 400 µs and sending 80 MB about a third of a core, so the 20 reports a second cost as
much as sending 2 MB. A feed therefore begins at 3 MiB a second. The 175 ms cover the next record (10), a trailing follower (25), gathering (10), three
trips (18) and the wait for a report (50), with room to spare, and keep a failure's delay near 200 ms.

## A leader whose uplink is full

On 80 machines the hottest leader could send 107 MB a second. It needs 54 with feeds and 162 without, and its feeds lapsed 172 times. A lapse sends items twice, which delays the followers and causes the next lapse.

| Option | Verdict |
|---|---|
| Any progress always counts as keeping up | A slow follower could delay its reader for good. |
| The same, while the readers' streams are backed up | They share the uplink with the followers, so it is the puts that queue. |
| **The same, while the leader's commits are backed up, and then while the feed gains** | Chosen. Other leaders keep the bound of 200 ms, so no timer could go. |

A feed also sent at most a mebibyte for each record that it applied, and the rest waited for the next record. It now goes on as soon as it has room.

In `CappedUplinkTest`'s model the old rule fell 14 s behind in one case of five, and the new one in none. [A script](attempts/capped-leader.txt) caps a real leader at 10,000 puts a second, and pauses a follower.
With 3.5 times the items' bytes and pauses of 0.3 s, neither version fell behind. With 2.8 times and two pauses of 1.9 s, p99 was 2,556 ms without both changes and 586 with them. Each is one run. No cluster has run them yet.

## What a reader sees

A reader that takes 3 MiB a second or more [gets its items from a follower](../docs/internals/feeds.md), on a second connection that the client
opens by itself. They arrive 15 to 30 ms later. If the follower fails or lags, the leader sends them after about 200 ms. A reader
with few takes outstanding, or one that keeps its outcomes, is always answered by the leader. List a server at your own site first:
the follower there is then preferred.
