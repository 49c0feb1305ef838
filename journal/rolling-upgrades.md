# Upgrading one server at a time

The manual has [today's rules](../docs/internals/upgrades.md). This page has the reasons.

**Problem.** Every upgrade stopped all servers. A hello demanded an equal version, and a release shut earlier ones out of a folder at its first start.
Whatever lets a later release roll over this one has to be in this one.

**Choice.** One level of formats, in the catalog. Nothing is added to a put, and a read from a peer's socket compares two numbers.

| Option | Outcome |
|---|---|
| Each server's levels in its row of the catalog, by which `--finish` decides | The first design; not built. A row is only as fresh as a heartbeat, so a server that was just taken back would pass. Two of those would be a majority of some shard. |
| Each member saves the level first, and then the catalog names it | Built. It needs all members up, and a `--finish` that fails halfway already bars the way back. |
| A record in each shard's log that marks the switch | Needless. Every copy reads both levels before any leader writes the later one, and followers only apply effects. |
| A range of levels in the hello | Only the required and the newest are named. A release that drops an old level can see its peer's newest, and hang up by itself. |
| The folder's level inside its saved view | Not built. A damaged view is learned again, which would let an earlier release onto later logs. It is in a file's name instead. |
| Skipping unknown fields in frames between engines | Not built. A sieve or a fragment with a field left out gives wrong answers, so those wait for the level. |
| A test level inside the server, behind a flag | Not built. `faults/harness/next_release.py` compiles edited sources, so the server that is rolled over is the one that ships. |

Reading the code showed that a relay decoded each hello and encoded it again, and so would have dropped a later release's fields. It now passes them on.

## Waits

`faults/upgrades/rolling_upgrade.py` restarts servers 14 times, 8 of them by a kill, at 1,000 puts a second. Three servers and `bench` shared four cores, at low priority.

| Machine's load, on 32 cores | Longest wait | Refused, unknown, violations |
|---|---|---|
| 137 at the start, before the change below | 1,012 ms | 0 |
| 16 to 23 | 578 ms, and 481 ms at a kill | 0 |

**The target of 500 ms is not shown.** No run had a quiet machine, or cores for each server. With `--hasty`, whose later release ignores the level, the earlier server's copies
stop and the script fails, as it should.

In a roll, the server that takes over has only just started, and a planned stop handed over without the warm-up that a returning lead gets. It now asks for one, for at most 2 s.
Each way made nine stops, in turns, in one cluster:

| Longest wait at a stop | Least | Median | Greatest | A stop takes |
|---|---|---|---|---|
| At once | 125 ms | 362 ms | 473 ms | 0.3 to 0.7 s |
| After a warm-up | 134 ms | 258 ms | 281 ms | 0.7 to 2.7 s |

At a load of 80 to 160 the same trial showed nothing (medians of 881 and 709 ms, greatest 1,376 and 1,352), and the change was nearly dropped.
A kill still meets a cold successor. Drilling every server that restarts beside busy shards was not tried.

## When an upgrade goes wrong

`tidelock upgrade` says what is left, and `status` shows each server's version. A release that changes no format has nothing to finish.

| If | Then |
|---|---|
| A server is down, or still on the earlier release | `--finish` names it, exits with 1 and changes nothing. Upgrade it or `remove` it. |
| A server fails during `--finish` | The cluster serves on, but no server can be taken back. Start that one on the later release, and repeat the command. |
| The earlier release is started afterwards, on any folder | It says so and exits with 2. Start the later release on the same folder. |
| You must go back afterwards | `restore` a [backup](../docs/operations.md#backups) from before `--finish` into a new cluster. |
