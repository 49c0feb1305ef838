# Logged facts get types

**The problem.** Three places stored facts as something else, so that earlier releases would carry them unread. A review of the design found them, and each coming feature would have added one.

| Place | Held | What it cost |
|---|---|---|
| `Catalog.settings`, text to text | 15 kinds, by prefixes of keys | Each reader parsed. `history()` built a tree of all marks at every call. |
| `ShardMachine.fences`, connector to version | 7 more kinds, under `!halted` and the like | "Was it ever used?" and the list of last orders had to be right by luck. The map was copied whole after each record. |
| `Effect.Expiry` | Notes as negative seqs, and a trim as seq 0 | A hash of a name stood in the field for a lane. |

Servers of 0.5.0 run beside this release until `upgrade --finish`, so the old spellings must still be written.

## The catalog

| Option | Verdict |
|---|---|
| A field of `Catalog` for each kind | Plain, but each of `since`, `merge`, `takeRowsOf` and `isEmpty` then lists 17 tables, and a new kind can be forgotten in one. |
| One table with a sealed key and a sealed value | Nothing ties a key to its value's type. |
| **A table for each constant of `Fact<K, V>`** | Chosen. The generic code is written once, with one unchecked cast, and a new kind is one line. |

The writer must know the level, and a delta usually lacks that row. So the catalog's `format` carries it: an edit takes it from its level, and a merge keeps the higher.
Release 0.5.0 refuses format 4 by name, and does not take it for a catalog without settings. An unknown kind is refused too, since skipping it would erase it at the next snapshot.

`recover` took the level from a view like any other row, only if the log had not changed it too. A log at level 2 could then have taken facts of level 3 without the level. It now takes the highest.

The sample of format 3 was written by the released jars of 0.5.0, and the test requires the same JSON back.

## A shard

`ShardFacts` is immutable, on persistent maps. The first draft gave the engine the facts as of its start. But an engine asks again whether a part is halted, and must see the order that ends the halt, so a term has a `TermFacts`.

Records and snapshots take their form from the server's view. That is safe, since a level is named only once every member requires it, and backups leave these facts out.

## The engine

| Option | Verdict |
|---|---|
| Give each `RecordWriter` the level | Eleven places make one, and most have no host. A backup is also labelled by its catalog's capture, so a shard that heard of level 3 a moment later would write more than the label says. |
| **An effect keeps the spelling in which it was logged** | Chosen. A snapshot never needs more than the log that it stands for. It costs one field in three records. |

Notes that only earlier releases write keep their old spelling for good, and have no tag.

## No writer of level 1

Deleting the old writers is safe only if no server of 0.4.0 can get what this release writes. Its hello therefore requires level 2 from the start. That alone would leave an operator who rolls from 0.4.0 with a
server that talks to nobody and a folder that cannot go back. So a server on an old folder first asks its members and seeds who they are, from another port and before it writes anything.

| Option | Verdict |
|---|---|
| Wait until every member has been heard on this release | One dead server would keep the cluster down. |
| Stop when a confirmed view names level 1 | A view may be confirmed before it has the edit that raises the level, and the server would stop for nothing. |
| **Refuse if any answers at level 1** | Chosen. Silence proves nothing, but safety does not rest on it: 0.4.0 is never spoken to, and 0.5.0 reads level 2. |

What remains: if all old servers are out of reach just then, the server starts, and its folder can go back only as far as 0.5.0. Releases before 0.4.0 hang up on a hello without a word, as a proxy for a dead server does, so they are not found.
