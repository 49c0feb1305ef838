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
with empty folders call on it while all the old ones are down; nothing tells that from a new installation.
