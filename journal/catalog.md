# The catalog, and finding leaders without it

## Problem

A thousand servers must agree on members, shards and deployments, yet no step, failover or restart may wait for the group that holds them.

## Choices

| Question | Chosen | Considered, not built |
|---|---|---|
| Form of a delta | Rows carry the version that wrote them and are never deleted, so a delta is a filter and any server can serve one. | A log of changes on every server: it needs trimming and a second path for those who fall behind. Removed servers and undeployed connectors must be remembered anyway. |
| Spreading it | One held heartbeat from each server to the catalog's leader, spaced by 1 ms for each server in the cluster. | Gossip: more connections, and failure detection would still need the heartbeats. |
| Who leads a shard | Leaders claim it themselves: to neighbours' copies on election, in every frame, and to whoever asked lately. | Through the catalog, which puts it on the path of a failover. To everyone, which is a million connections. |
| `status` | Asks every server now. | Heartbeats' data: up to a second old, and absent when the catalog is down, which is when it is wanted. |
| Late orders from a deposed catalog leader | Each shard logs the catalog version of the last order for each connector, and refuses older ones. | Checking against the server's view: a new shard leader with an old view could thaw a part that had been exported. |
| First placement | Wait for `--expect` servers, then place all copies at once. | Place as they join and move later: every start would copy shards. |

## Measurements

One 32-core machine that other work kept at a load of 60 to 200, so these are upper bounds.

| Case | Commit | Result |
|---|---|---|
| `up`, 9 servers, three sites | bde1911 | 5.2 s; Quaymark's 156 deploys 5.7 s |
| `up`, 120 servers | bde1911 | 30 s, of which 8 s from founding to the last leader; no copy moved |
| Quaymark's deploys, 120 servers | bde1911 | 34 s and 33 s; the view is 530 KB of JSON |
| The same, with nameless fragments packed and the view saved every 5 s | the commit that adds this page | 28 s, at a load of 200; the view is 298 KB |
| Quaymark at 2,000 puts/s on 9 servers: kill, replacement, return, 4 s pause | bde1911 | 0 violations; longest put 774 ms at the pause, 987 ms when a restarted server took its shard back |

A thousand servers have been tried only in the placement test.

## Wrong guesses

- Saving the whole view at every version looked free, but it holds Quaymark's 6,000 fragments and changes twice for each deploy. How much of the
  34 s that was is not known: 120 cold JVMs shared the machine.
- A server at a new address was expected to just send its heartbeat. Replies travel to the address in the catalog, so it never learned whom to send it to.
  A founder now passes it on.
- Forgetting a removed server's address kept it from hearing that it was removed.
- The longest stall was expected at a failure. It came at a planned handover, to a process that had never led. The handover itself took 180 ms.

## A change of the catalog stalled crowded machines

**Problem.** Among 1,000 servers on 40 machines, the catalog and a shard changed leader 52 s after a machine was killed, and a put waited 5.6 s.
No logs were kept. The dead machine's copies were still missing 76 s after the kill.

**Cause.** A server in reserve is heard every 10 s, so the first of them is marked away 50 s after a kill, and that was the first change of the
catalog for minutes. Every held heartbeat was answered at once, and every server's save was overdue. So 24 JVMs on each machine read the change and wrote
the whole view in the same second, and again 30 s later. The collector of the working server stops it until its threads get cores. The election then
restarted the minute for the one dead server that had copies, which is heard more often and so is marked last.

This was reproduced on one shared machine, and is inferred for the real run. There were four groups of 25 processes, each group pinned to two cores
(two shared theirs), and 900 more servers in one process. A tenth of Quaymark ran at 4,000 to 6,000 a second. Each figure is from one run.

| Event | Before | After |
|---|---|---|
| The dead are marked away: processor time of one machine's reserve, in its worst second | 0.77 s (ddb0321) | 0.37 s (22a6e60) |
| Longest put until the copies move | 754 ms, with collections of 300 and 144 ms | under 250 ms |
| Leaders lost while the workload was deployed | the catalog's and two shards' | none |
| The catalog's leader is killed: the reserve's time in the next 2 s | 1.0 s (74371d7) | 0.39 s (dc5ab58) |
| Longest put then | 1,106 ms | 1,073 ms |

The first run also had a wait of 1,966 ms just after the second wave of saves, with no collection and no election. The shared disk is the guess.

**Choice.** Whatever the whole reserve would do at once is scattered: news by up to one period of its heartbeat (5 s at 1,000 servers) unless it brings a
copy, saves by up to 250 ms for each server, and the search for a lost catalog leader like news. Lowering the reserve's priority was rejected on paper,
since an unprivileged process cannot raise it again.

**Wrong guesses.** The catalog's leader was not short of heap: it had 34 MB live. It already runs in a JVM without a shard where a machine has a reserve.
Handshakes do not hold up its heartbeats either: during 1,000 at once, on two free cores, the longest ping took 90 ms. They do while 25 JVMs start
on those cores, for up to 8 s, so a new crowded cluster's catalog still changes leader a few times.

## A restart took n² steps

With 10,000 connectors, deploys worked 94 s after a restart, and puts after 5 s. Each replayed record sorted the table of connectors twice, and searched it
for unused definitions. Tables are now persistent trees, and a record looks only at its own rows: `CatalogMachineTest` applies 100,000 in about 10 s on a busy machine.
More frequent snapshots were rejected on paper, since each live deploy would still have paid for the copies.

## The wait before a replacement

| Where the count outlives an election | Verdict |
|---|---|
| In the catalog | Every server would hear of every brief silence. |
| In the heartbeats of the shards' leaders | It restarts when the shard fails over too, and knows nothing of full disks. |
| The leader tells the catalog's other copies who is missing, once a second (72b820e) | Chosen. It sends nothing while all are there. A new leader still listens for 4 s before it marks anyone. |

The default stays a minute, although a shard's leader knows of a lost copy in a second. What it cannot know is whether the copy will return. A shorter wait
would narrow the time in which a second fault stops the shard. But a machine with 25 servers takes longer than 30 s to restart, and a site that is cut off for
that long would have all its copies made again, just when the other two carry its load, and then moved back: 182 moves in [one trial](crowd.md#what-grew-with-the-cluster).
A shorter wait for a lone machine only was not built. It would give `--replace-after` two meanings, and every reboot would still pay.

## A lone seed must not found twice

**Problem.** A seed that was its own only seed, and lost its disk while the others were down, founded a second cluster at the same address.
Clients then saw their connectors and outcomes gone. A backup from before the cluster grew did the same. `LoneSeedTest` showed both.

To the server, that start is the same as its very first one: an empty folder, and the same command line. So it cannot both serve at once when
alone, and grow with no change to its command line.

| Option | Verdict |
|---|---|
| Listen for longer than the 2 s of the first release | No wait is long enough. |
| An `init` command, or a flag for the first start | Breaks every documented start, and a flag stays in the unit file. |
| A marker outside the data folder | It is lost with the machine, and a service may have nowhere else to write. |
| Growth needs a command line that names others | Chosen. It costs a cluster of one a restart, which had no availability to promise. |

A cluster that grew from one seed under 0.1 runs on, with a warning at each start. A lone seed with `--expect N` still founds if N - 1 servers
with empty folders call on it while all the old ones are down; nothing tells that from a new installation. The new cluster [stops when an old server returns](bugs/emptied-seed-founds-again.md).

## Founding a cluster

| Option | Meaning |
|---|---|
| `--seeds` | The peer addresses (`--listen`'s port + 2) of three servers, best at three sites. They found the cluster, and later servers find it through them. |
| `--expect` | A new cluster makes its shards when this many servers have joined, or 60 s after the last one did. Copies then start in the right place. It has no effect later. |
| `--site`, `--machine` | What fails together. Servers on one host need the same `--machine`. |
| `--replace-after` | How long a server may be silent before its copies are made again elsewhere. Default 1 minute. An election of the catalog does not restart the count. Use one value everywhere. |

Servers may start in any order. A cluster is founded only when every seed answers that it knows of none, so a seed that has lost its disk
rejoins. With only one seed:

| Its options | It starts empty | Other servers |
|---|---|---|
| No `--expect`, or no `--seeds` at all | It founds a cluster of one. | They wait, and their logs say why. To grow, restart it with its own peer address and two new servers' in `--seeds`. It serves again once they are up. |
| `--expect N` | It waits until one server brings the catalog, or all N are there with empty folders. | They join. |

The data folder holds `catalog.json.gz` (this server's view of the catalog, with [deltas](many-connectors.md) beside a large one), `groups/` (its copies), `seal-*` (which shows whether the folder is a copy) and `lock`. A server refuses a
folder that is in use, belongs to another id, or has a format that it does not know.

### Shards and copies

Each server that is not [in reserve](../docs/three-sites.md#many-servers-on-one-machine) is the home of one **shard**, which runs fragments of many connectors and has three copies. The **catalog** (shard 0) records
servers, shards and deployments. Copies go to different machines first, then to different sites, then to the servers that hold fewest.

| Cluster | Copies | Survives |
|---|---|---|
| One server | 1 | A restart, but not a lost disk. |
| Two servers | 2 | One lost disk. It stops while either server is down. |
| Three or more machines, at one or two sites | 3 | Any one machine. |
| Three or more sites | 3, one at each of three sites | Any one machine or site. |

A `durability: site` rule gets shards of its own, with all copies at that site. It is refused if the site has fewer than three machines.

Steps and failovers do not need the catalog, though a shard whose copies [all restart](../docs/operations.md#folders-that-were-put-back) does. While it has no leader, `deploy`, `undeploy`, `move`, `demote`, `drain` and `remove` fail after 5 s
and no copy is replaced.

## Repairs and membership

| Event | What happens | What to do |
|---|---|---|
| A server crashes, pauses or is cut off. | Another copy leads its shard. With three sites, that one is at another site. | Nothing. |
| It comes back, with its disk, an old one or none. | It learns the catalog from its peers and catches up. 3 s later, having replayed its log, it leads its shard again. If the shard is busy, it first warms up for 3 to 20 s, by sending itself made-up puts on a loopback port that admits nobody else. Each return that lasts under a minute doubles that wait, up to 96 s. | Nothing. |
| It comes back without its backlogs. | It votes again within seconds, and fetches them at up to 128 MiB/s, resuming after a restart. `/readyz` and `status` wait until it has them all. | Nothing. |
| It stays away for `--replace-after`. | Its copies are made again, at its site if possible, and its shard is led there. They never go to a machine that has another copy. If it returns, its shard moves back. | `remove` it if it is gone for good. |
| A site stays away. | The same, at the other sites. Two copies then share a site until it returns. | Raise `--replace-after` beforehand to prevent this. |
| The link between two servers fails. | They talk through a third server that reaches both, and log a warning. | Mend the link. |
| A disk is full or failing, or a call to it hangs for 5 s. | Nothing whose write failed counts as saved. The copies on it stop, and are tried again every 5 s. After `--replace-after` the server counts as `away`, and they are made again elsewhere. They return once the disk has gained 32 MiB. | Make room. |
| A server stays away, or has no usable disk, from the moment that its shards are made. | After `--replace-after` they start without it, if nothing has been deployed on them. | Nothing. |
| One server is far slower than its peers, or no client reaches it. | It [gives up its leads](../docs/operations.md#slow-servers). | Mend what `status` names. |
| Servers are overloaded. | Puts wait, and leaders stay: [failovers get slower](../docs/promises.md#under-which-faults) instead. | Add servers, or offer less. |
| A second copy crashes while the first is down, and has no [witness](../docs/operations.md#witnesses), as when a machine of three reboots. | The shard waits, since the restarted copy must then hear from both others before it votes. | Start the missing server, even with an empty folder. Failing that, `recover`. |
| All servers lose power. | Each shard runs again when its three copies are back. | Start them all. |
| An engine breaks an invariant. | The leader logs an error and hands over. Nothing acknowledged is lost. | Report the log. |

Until a lost copy is replaced, its shard stops if it loses another. Lower `--replace-after` if your machines rarely come back, but keep it above
20 s with 1,000 servers, whose reserve may take that long to find a new leader of the catalog.

- **Add:** start a server with a new id and the same seeds. It gets a shard, or takes over one that a removed server left at its site.
  The [balancer](../docs/operations.md#moving-and-balancing) moves running connectors to it from busy machines.
- **Restart:** send SIGTERM, which hands over the shards that it leads, after up to 2 s in which their next leaders warm up. Start it, and wait for `status --check` to pass before the next.
- **Move:** a server may restart at another address, and is let in through a seed when its old one has been silent for 4 s. Never run two servers with one id. One that restarts with another `--site` gets a new shard there, and leaves its own to the old site.
- **Demote:** `tidelock demote s2` has it lead nothing, like a [slow server](../docs/operations.md#slow-servers), until `--undo`. That outlasts restarts, and `status --check` still passes.
- **Drain:** `tidelock drain s4` moves every copy off it, two at a time to each other server. `--undo` lets it take copies again.
  It is refused if no other machine can take a copy, counting the drains under way, so in a cluster of three, add the new server first.
- **Remove:** `tidelock remove s4` drains it, running or not, and makes it stop. The id can join again with an empty folder.
  A shard whose other copies are away too must first be [recovered](../docs/operations.md#recovering-shards).
  After removing a seed, change `--seeds` at each server's next restart.

| Log line | Meaning |
|---|---|
| `Looking for a new leader of shard-3: s5 has …` | A follower gave up its leader, which was silent for that long, lost its connection or resigned. |
| `No longer leading shard-3: …` | The leader's own reason: no majority answered, its disk stalled, or it handed over. |
| `Leading shard-3 in term 2, after … ms without a leader and … ms to take over` | The time since the old leader was last heard, and the time to start the engine. |
| `This server stood still for … ms, with … ms of garbage collection` | The server was stopped for 250 ms or more. What was not collection was a pause or a lack of cores. |
| `A write to the disk stood still …` | One write or fsync took 250 ms or more. |

`shard-0` is the catalog. Each line about standing still ends with the heap in use and, on Linux, the machine's pressure: the share of the last 10 s
in which work waited for a core, for memory or for a disk.
