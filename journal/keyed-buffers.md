# Buffers with keys and time

The manual has [today's rules](../docs/internals/keyed-buffers.md). This page has the reasons.

Two approvals in any order, a deadline, and a job for a worker that may crash could not be written in Treo. A table made of cells
fell to 45 puts a second. `delay`, `join` and `jobs` are the answer; [the language](../docs/language.md) has their meanings.

## The seam

A keyed buffer lies whole on one shard. Each of its inputs and outputs is an ordinary buffer's end over an ordinary chunked queue,
so rounds, loans and the automaton need no new kind of end. Behind them are a private queue, a table of rows and a logged clock
(`KeyedStore`). A `Kind`, in one file, moves items between those by a few effects. Followers apply the effects and know no kind,
so moves, changes and backups carry all three alike.

| Kind | What is on disk | What is a row |
|---|---|---|
| `delay` | The items, and a mark for each 5 ms of them | Nothing |
| `join` | Groups that wait at `out` or `late`, and the items of older open ones | Each open group |
| `jobs` | Waiting jobs, in their inlet or in [their key's queue](queues-by-key.md) | Each job that has been offered, and the next of its key |

- **Never early.** The clock goes on from its last logged value, at the pace of the leader's monotonic clock. It is logged every 250 ms
  while anything is pending, so a failover makes things late by the outage and that much.
- **A bad key refuses the put**, because the compiler puts an `InletCheck` before the input. That is part of the step, so blame and dead letters work as for any expression.
- **A full `join` still takes partners.** Room then depends on the item, which is the one thing that the automaton had to learn (`Ends.accepts`).
- **Reasons.** An end is certain only when the kind has absorbed all steps at the ends that affect it. Otherwise a `lossy` would drop an item for room that is about to come.

| Rejected | Why |
|---|---|
| A plain fifo before a join's table | Its capacity is not exact, and an item that must wait blocks the partners behind it. |
| A row for each delayed item or waiting job | A million of 1 KB take 1.4 GB of heap on every copy. |
| The table as a log in the queues | Groups close in any order, so it needs compaction. |
| A hidden fragment that runs the kind as steps | Several more steps for each item, and plans would show it. |

## What the tests found

- In 5 of the simulator's first 300 seeds, a younger job overtook one that was retried: one round held both the result and the next take
  at `work`. So `work` now waits while a result is undecided.
- `verify`'s search left 39 of 300 histories undecided, in 150 s. It now reads from the history which way each item left, and tries that first: 10 of 300 in 51 s, and later 8 of 1,000.
- `why` followed an empty `join` to its first input, though another was missing. It now stops at a keyed buffer that holds anything, and says what.

## The first costs

With all rows in the heap: three servers, items of 100 B, one client at each port. The figures are microseconds of the servers' processors for each item,
group or job, in the last two of three rounds. The machine was overloaded and the compiler still warming up, so only the ratios mean anything.

| | 1,000 pending | 1,000,000 pending |
|---|---|---|
| `fifo` | 47, 47 | 31, 29 |
| `delay` | 61, 40 | 38, 33 |
| `join`, two puts and a take | 43, 58 | 84, 71 with 200,000 |
| `jobs` with keys, a put, a result and two takes | 90, 83 | 77, 68 |

A heap of 2 GiB held 252,251 open groups, and then held their writers back. A million of 1 KB would need about 20 GiB.

## Rows on disk

The same heap also [killed servers](bugs/growing-rows-kill-servers.md) when jobs gathered large errors. One mechanism serves both: the oldest rows' items move to the
private queue, by an effect that carries no bytes, and that queue goes to disk like a backlog.

| Option | Verdict |
|---|---|
| Leave a group's first item in its inlet, as `jobs` does | The first plan. It does nothing for errors or later partners, and one open group would send every item behind it to disk. |
| Read whole chunks back | Partners come in any order, so each would read up to 4 MiB. Not built. |
| Checksums for each item in the chunk's file | Every backlog would pay for them. The first read of a chunk now leaves an index in memory instead. |
| Rows in a linked hash map | With about 260,000 leases in the heap, collections took 224 ms at the median. Rows now lie in one sorted array. That changed together with paging, so its own gain is unknown. |
| Keys on disk too | A put would wait for a read before its step could be judged. So a group still counts 250 bytes, and a million need a heap of 4 GiB. |

A wrong guess: the pager took the whole private queue for its own, and dropped a `delay`'s marks. The simulator caught it before it landed.

## Logging an item once

At 10,000 jobs of 1 KB a second, three servers wrote 145 MB/s, or 4.8 KB for each job and copy: the put, the row, the lease, the output and their takes.
At 80,000 the disk saturated at 1.4 GB/s, and 58,000 completed. A record can now *recall* a value that every copy has, and *concatenate* texts and values.
Neither is an effect, so moves, snapshots and the leader's own copy need not know of them. An effect that builds the output on each copy would have left the takes' bytes in the log.

With that, paging, and a bound of 1,024 on each `bench` worker's jobs, the same run wrote 794 MB/s while it worked off its warm-up's backlog, and kept up.
The three were not measured apart. An item that has been in a chunk is still logged again.

## Rates

`benchmarks/keyed`, on 12 cores of a machine whose load average was 47 to 115. Each is one run of 10 to 15 s, so the tails say little.

| Load | Items a second | Put p99, ms | Delivery p99 | Servers' µs an item |
|---|---|---|---|---|
| `delay` of 100 ms | 100,132 | 71 | 220 | 34 |
| `join` | 100,108 | 70 | 92 | 38 |
| `jobs` | 79,996 | 100 | 221 | 54 |
| PostgreSQL 18.6, just before it | 66,304 of 80,000 | 2,501 | 3,232 | |
| `jobs` with keys | 79,911 | 123 | 214 | 61 |

Another run of `jobs`, at a load of 128, fell 15 s behind during its warm-up.

| µs an item | 1,000 pending | 1,000,000 pending |
|---|---|---|
| `delay` at 50,000 | 29 | 36 |
| `join` at 30,000, closed in random order | 53 | 63 |
| `jobs` at 20,000 | 145, still catching up | 127 |

The `jobs` row is mostly compiling, after 14 s of warm-up. Its first two runs are left out: paced workers had let 1,000 grow to 60,000.

## Checking under load

The live check follows items by their routes, and gives up behind a `join` or `jobs`. Teaching it envelopes would have touched every audit, and `verify` shares them.
`KeyedChecker` is apart, and sums up each buffer's inputs and outputs. `bench`'s workers are relays and not the library's `Worker`, so that each take and result is timed and recorded.

## Dead letters

A letter is sealed with its cause into one opaque item when its step is planned, and opened when a step gives it to the `dead-letter` port.
So the automaton, the log, chunks and backups are as they were, and a bare item of an earlier release is a letter without a cause.
Its id is its fingerprint, which no move or change alters.

`dead retry` and `dead drop` are changes to the same connector, as `purge` is. The letter and its fifo may lie on three shards, and a change already
moves items between shards exactly once. A step would not pause the connector, but it would need a second writer on every fifo, and a way to take from the middle of a queue.

At first a retried letter's bytes went through the catalog, since an export reads no disk, and so one over 2 MiB stayed. The change now names its number, and its own server reads it before the export.
A listing reserves eight times a large value's size, and omits the value only if the heap could never give that.

A change may rename a letter's buffer, or give its name to another. Rewriting letters would mean reading the disk, so a letter names its deployment,
and the catalog keeps the renames for as long as there are letters.

## Expressions

CEL's extensions are charged before they run (`CallCosts`). Charged afterwards, a constant `lists.range` in a loop ran for 54 s.

## What remains

- `jobs` evaluates a key again, on the engine's thread, when its scan reaches the job.
- `verify` checks that nothing is early, but not that nothing is late. It ran out of time on one history of 2,000 steps with two writers and five workers, since no
  reader sees the order of the puts. `check` judges a `join` or `jobs` only by its wiring.
- Letters that have yet to cross to their port's shard are not listed.
  The simulator does not retry letters.

## Times, keys and limits

Each parts regions and is as durable as a `fifo`. It is named after its first input and its first output, such as `in->work`.

- A time is a string such as `"250ms"`, `"1.5s"`, `"1h30m"` or `"7d"`. No time of day is read, so nothing is ever early. It is at most 50 ms late on a
  healthy cluster. Each change of its shard's leader adds the outage and up to 250 ms, and a move or a change adds its pause.
- A key is an expression over `value` that gives a string or a number, and 1 and 1.0 are one key. If it fails, or the item is opaque bytes, the put is
  refused or the item is [set aside](../docs/semantics.md#when-an-expression-fails).
- Jobs of one key leave in order, across both outputs. So read `failed` too: a job that waits there holds back its key's later ones at `out`.
- A change keeps what such a buffer holds if its kind, key and number of inputs stay. A new time applies to the waits that have begun.

| What | At most |
|---|---|
| A time; inputs of a `join` | 3,650 days; 256 |
| An item at a `join` or `jobs` | 16 MiB, divided by its inputs |
| Jobs that `work` looks past because their keys are busy | 32,768 before level 3, and then any number |
| A job's errors | 1,000, or 1 MiB. Past that, the latest replaces the one before. |
| Open groups, and jobs that have been offered or looked past | A fourteenth of the heap, at about 250 bytes a group and 450 a job: a million groups on 4 GiB. Their items go to disk. A job with a key counts until it has been taken. Past that, no group is opened and no job begun. |
