# Reused names

## Problem

`(client, port, seq)` names an operation only while a name's numbers mean one thing. At 080e06c three things broke that, and each
skipped work with no error. The first two were shown by scripts from outside, and the third by reading.

| Where | What happened |
|---|---|
| `put` | It took every line at or below `done` for one of its own. A displaced run's "safe" repeat lost 15 of 20 lines. Any second file under the same `--client` and `--seq` lost its first lines too. |
| `collect` | It erased the name, whose takes began again at 1 while its puts elsewhere went on. A take-then-put service skipped 5 of 14 jobs. |
| The examples | The file writer had one name for all files. The ledger and the service trusted their numbers after an undeploy. |

The options below were weighed by reading. Only the chosen ones were built, so there are no figures for the others.

## `collect`

| Option | Verdict |
|---|---|
| Erase, and warn in the docs (080e06c) | A request at or below `done` fires again, which the promises forbid. |
| Leave a tombstone that refuses the name | The service must take a new name, whose numbers start at 1. A reader with a ledger then skips items, which is the same fault again. |
| **Say `done`, and keep the next `seq`** | Chosen. Numbers only rise, so a program written from the old docs skips nothing. It needs no change in the servers. |

The cost is one of the port's 65,536 names, so `--erase` remains for random names. The old take-then-put pattern is left with its takes ahead of
its puts: it misses no job, but may answer one twice after a later crash. The examples now check both sides when they open, and stop.

## `put`

The cluster keeps a fingerprint with each outcome and rejects a repeat with another value. But it keeps at most 65,536 outcomes a client.

| Option | Verdict |
|---|---|
| Refuse every line at or below `done` | Safe, but no input could be run again, which the docs promise. |
| Keep the last outcomes, and trust earlier lines if those match | Misses an edit early in a long file. |
| Name the client after the input's digest | Needs the whole input before the first put. The file example does this; a pipe cannot. |
| A running digest in each ledger | Works from any machine. It changes the stored format and the protocol, for inputs of over 65,536 lines only. Worth doing if such repeats often move between machines. |
| **Keep all the outcomes that the cluster allows, and a local digest of the lines before them** | Chosen. Without the digest a repeat is refused, never trusted. |

Repeated lines are all compared before the first new one is sent. Otherwise a longer, different file would be refused and yet put its tail.

A stream without `--seq` still says `done` as it goes. It knows which lines it has heard about, so the repeat that it prints starts after them, with
`--from-line`. A displaced run prints none: the other run's puts may have its numbers and even its values.

## What is left

`/v1/forget`, `collect --erase` and an undeploy still make a name start anew. Each is asked for outright. A program that stores seqs must compare them
with `nextSeqAtOpen`, as the examples do.
