# When the balancer acts

The manual has [today's rules](../docs/internals/balancing.md#when-it-acts), and [another page](balancing.md) what a part costs and where it goes. Times are in ms.

## Problem

The balancer acted on any overload that it had reckoned for 2 s, by completed traffic. It was too late where a connector starved, and it moved much where none did.

**The first guess was that a successor must be relieved sooner.** On a machine with cores to spare it must not be relieved at all.
Nine servers ran Quaymark on 32 cores at 0c147999, once with the balancer off and once on, with the same seed. The server that was killed differed.

| Case | Longest wait in each second, balancer off | Balancer on |
|---|---|---|
| Kill at 450,000 | 991, 1,262, 1,720, 1,466, 434, 161, 268; its host was busy | 954, 1,049, 144, 140, 133, **565, 586**, 257; 9 moves, from 4 s on |
| Kill at 600,000 | 950, 1,040, 647, 119, 148, 135 | 836, 1,671, 1,900, 1,606, **510, 573, 733, 516**; 17 moves, from 4 s on |
| A new cluster at 600,000 | Caught up after 28 s | After 26 s, with one move |

Each engine has its own thread there. The successor's two ran for 0.7 and 0.6 of the time, and its loop for 0.4. A new cluster was short of cores as a whole, which no placement cures.

On 80 two-core machines at 800,000, the balancer made 574 moves and handovers in 4.5 minutes, and p99 was 446. With the balancer off it was 983, so moves are needed there.
These are that run's 1,851 samples of 5 s, one for each machine that led a busy shard:

| Share of its time that the host took | Samples | Idle cores | Commit | Mean wait of a put: median, 90th percentile |
|---|--:|--:|--:|--:|
| Under 0.1 | 1,134 | 0.8 | 9 to 11 | 19, 27 to 34 |
| 0.1 to 0.3 | 501 | 0.7 | 13 | 21, 32 to 35 |
| 0.3 to 0.5 | 174 | 0.6 | 15 to 17 | 22, 40 to 45 |
| 0.5 to 0.6 | 33 | 0.5 | 21 | 26, 47 |
| *Any, with 0.2 to 0.3 cores idle* | 23 | 0.26 | 32 | 49, 62 |

The balancer was on, so the slowed machines had shed work. Still, steal alone says little about harm, and most of its spells were over in 10 to 30 s. The hottest `clearance` showed both faults:

- It was moved because a *follower* was slow, to a machine that still had other parts. It was then behind for 10 s.
- Later its leader lost 0.2 to 0.4 of its time, and it stayed there for 20 s, up to 1.6 s behind. No single move could help, since it would have added 44,000 puts a second to a machine with its full share.

## How a server knows the offered load

| Option | Verdict |
|---|---|
| The libraries report their backlog | Not built. A writer that is held back blocks its caller, so most of the backlog is outside the library. |
| The puts that wait at the port | Not built. Most of a cut connector's are in doubt or on their way, and one count a second is noisy. |
| Commit times, or the threads' use | Not built. They miss a connector that starves behind others. |
| **The waits of its puts,** which servers time already | Chosen. A writer with a backlog keeps a queue in the server. While that lasts, the connector is taken to want what it wanted before, and to be catching up if it completes 15% more. |

Puts also wait for readers. So lateness only ends the patience with a machine that is reckoned to be overloaded, and a false alarm costs no more than the old rule did.

## What was tried

`World`, the model of the balancer's tests, now has backlogs and waits, and a move pauses its connector for 0.3 s. The 80 machines' steal was replayed in it, at 0.7 of its size, since the model is harsher than they were.
Each row is six seeds of 300 s, and adds to the row above. *Late* is the share of puts whose connector was over 250 ms behind. **These are a model's figures.**

| Design | Quaymark at 800,000: moves | Late | `keyed` at 1,200,000: moves | Late |
|---|--:|--:|--:|--:|
| Release 0.6.0 | 290 | 2.8% | 437 | 6.1% |
| Relief by lateness, by the steal of the last 2 s, and to a shard that is cleared for a large part | 238 | 1.7% | 476 | 3.8% |
| Steal weighs 1.5 times, since a third of a machine's work is fixed | 291 | 0.9% | 612 | 2.6% |
| *Instead, twice* | *465* | *0.7%* | *924* | *2.1%* |
| A large part leaves only for a clearly better machine, and a slow follower's gain is not counted | 252 | 0.9% | 539 | 2.7% |
| *Instead of the next, any machine's largest part may have a shard cleared* | *384* | *0.5%* | *838* | *2.3%* |
| So may a part that is over its slowed machine's whole share | 260 | 0.5% | 536 | 2.5% |
| With all the rules below, as it is today | 300 | 0.7% | 607 | 2.2% |

So the model's puts are late a quarter to a third as often, for as many moves with Quaymark and two fifths more with `keyed`. An earlier form that only waited for harm made a third to two thirds fewer moves, and left more puts late.

**Clearing a shard first sent the hottest part round the cluster.** A part that is dearer than it is reckoned makes its machine seem slow, and the next one too. It now needs a margin, and moves at most once in ten minutes for that reason.

**In a cluster that was behind everywhere,** six servers on nine shared cores, every connector suffered, and those that caught up in turn looked like a shift of the load. That made 18 moves in 15 s. General lateness now counts for nothing.

**Added servers got work only by chance** under a moderate load: when a crowded start had made an old one seem slow. The end-to-end test of that stalled twice, probably because a past slow spell no longer counted. Adding a server now evens the cluster out by itself.

## On the 80 machines again

One run had the table's last design, among other changes, and busier hosts. The hottest `clearance` was not left behind, and steady load caused about 5 moves in 10 s, where it had been about 20. Two connectors still stayed behind.

| What happened | Why nothing moved | Rule since, shown only in the model |
|---|---|---|
| A cold server took its shard back while its host took a quarter of its time. It had no idle time for 25 s, and a `dispatch` fell 7 s behind. | Its compiling excused its waits for a core. | A machine with no time to spare can do no more than it does. |
| The hottest `manifest` gained only 5% on its backlog for 80 s. One follower was slow, so the other saved and fed for two. | A large part did not move for a follower. | It does, if it suffers and the follower has been slow for 20 s. |

### Kills at 400,000

One run at b4c1308e, on quiet hosts.

| Fault | Longest wait | What the balancer did |
|---|--:|---|
| Kill of the hottest `manifest`'s leader | 257 | Nothing for the successor |
| Of the hottest `clearance`'s, twice | 256; 522 | The same |
| Of the hottest `gate`'s | **971** | Its successor had lost a quarter of its time, and led another busy shard. Relief began after 2.0 s, and the waits were over after 4. |
| The first `clearance` shard returns to its restarted server | **1,368** | Nothing |

That server had not drilled, while those of `manifest` and `gate` drilled for 17 s. `WarmUps` judges how busy a shard is by its log. This one logged 35 records and 1 KB a second, as a participant does that
skips its shares. **That is still so.** The leader should say how busy it is.

## Not built

| Idea | Why not |
|---|---|
| The less busy follower succeeds | On 32 cores the servers differed by under a quarter, and no thread of a successor was full. On 80 machines the followers of the hottest shards are already cleared. A follower with a shorter log cannot win without first fetching the rest, which would lengthen every failover. Its gain was not measured, and it might have spared the `gate` above. |
| Keeping hot parts off shards that fail over to one server | One server's death moves one shard, so two meet only after two faults. |
| A first placement by expected load | Nothing knows it, and the balancer changed a new cluster's catching up by only 2 s. |
| A shorter pause in a move | It is three commits. The 500 to 700 above were on servers that still [threw compiled code away](no-speculation.md), which is the likely cause of the rest. It was not measured again. |
