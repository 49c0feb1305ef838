# Buffers with keys and time

Two approvals in any order, a deadline, and a job for a worker that may crash could not be written in Treo. A table made of cells
fell to 45 puts a second. `delay`, `join` and `jobs` are the answer; [the language](../docs/language.md) has their meanings.

## The seam

A keyed buffer lies whole on one shard. Each of its inputs and outputs is an ordinary buffer's end over an ordinary chunked queue,
so rounds, loans and the automaton need no new kind of end. Behind them are a private queue, a table of rows and a logged clock
(`KeyedStore`). A `Kind`, in one file, moves items between those by four effects. Followers apply the effects and know no kind,
so moves, changes and backups carry all three alike.

| Kind | What is on disk | What is a row |
|---|---|---|
| `delay` | The items, and a mark for each 5 ms of them | Nothing |
| `join` | Groups that wait at `out` or `late` | Each open group |
| `jobs` | Waiting jobs, which stay in their inlet | Each job that has been offered, and the key of each that was looked past, up to 32,768 |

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

## Cost

`benchmarks/keyed`: three servers, items of 100 B, one client at each port. The figures are microseconds of the servers' processors for each item,
group or job, in the last two of three rounds. The machine was overloaded and the compiler still warming up, so only the ratios mean anything.

| | 1,000 pending | 1,000,000 pending |
|---|---|---|
| `fifo` | 47, 47 | 31, 29 |
| `delay` | 61, 40 | 38, 33 |
| `join`, two puts and a take | 43, 58 | 84, 71 with 200,000 |
| `jobs` with keys, a put, a result and two takes | 90, 83 | 77, 68 |

A heap of 2 GiB held 252,251 open groups, and then held their writers back. A million of 1 KB would need about 20 GiB.
The remedy is to leave a group's first item in its inlet, as `jobs` does, and keep only its key in the row.

## Dead letters

A letter is sealed with its cause into one opaque item when its step is planned, and opened when a step gives it to the `dead-letter` port.
So the automaton, the log, chunks and backups are as they were, and a bare item of an earlier release is a letter without a cause.
Its id is its fingerprint, which no move or change alters.

`dead retry` and `dead drop` are changes to the same connector, as `purge` is. The letter and its fifo may lie on three shards, and a change already
moves items between shards exactly once. A step would not pause the connector, but it would need a second writer on every fifo, and a way to take from the middle of a queue.

## Expressions

CEL's extensions are charged before they run (`CallCosts`). Charged afterwards, a constant `lists.range` in a loop ran for 54 s.

## What remains

- No rate has been measured, since `bench` cannot drive a worker or a join yet.
- Rows do not count towards `--max-bytes`, and `inspect` lists only those items of a keyed buffer that are in the heap.
- `jobs` evaluates a key again, on the engine's thread, when its scan reaches the job.
- `verify` checks that nothing is early, but not that nothing is late. `check` judges a `join` or `jobs` only by its wiring.
- A letter from a cell or a keyed buffer cannot go back. Letters that have yet to cross to their port's shard are not listed.
  The last MiB of retried letters stays in the catalog until the next change. The simulator does not retry letters.
