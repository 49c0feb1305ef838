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

## Names on the command line

Both wait without limit unless given `--timeout`, and say on stderr what they wait for. Ctrl-C withdraws what waits and reports how
it ended. When an outcome is unknown, they print the exact command that repeats the operation safely. There is none if another run has
taken over the client's name, so give runs that overlap different names.

| Options | Client | What the cluster keeps afterwards |
|---|---|---|
| none | A new name, `cli-…` | Nothing, unless an outcome is unknown, an item could not be written, or the command was killed. |
| `--client NAME` | Goes on where it left off. A take first gets the items that an earlier run did not write. | The name and its next `seq`. |
| `--client NAME --seq N` | That very operation; running it again gets the same outcome. | The outcome too. `take --count K` is the K operations from N, up to 32,768. |

`put` without a value reads JSON Lines from stdin, and keeps up to 8,192 puts under way. A refused line is reported by number and the
rest go on; a line that is not JSON ends the stream there. `--from-line N` leaves out the lines before N.

With `--client NAME --seq N` the lines are numbered from N, so the same input can be run again after any failure, and no line is put
twice. A line that was reported as refused stays refused. If those numbers were used for other lines, the run puts nothing and exits with 2.

The cluster compares up to 65,536 lines. For the earlier lines of a longer input, `put` keeps a digest in `$XDG_STATE_HOME/tidelock/puts`
(by default under `~/.local/state`). A repeat that lacks it is refused, and prints the options with which to go on if you vouch for the input.

`take` prints one value a line: `--count N` of them, or with `--follow` until `--timeout` passes with no item. Opaque bytes print as
`{"base64": "…"}`. An item leaves the cluster only after its line has been written. If the pipe closes, or is still full 2 s after Ctrl-C, the
items already taken stay under the client's name, and stderr gives the command that gets them. If `take` cannot tell the cluster what it wrote,
as when its token has expired, it notes that in `$XDG_STATE_HOME/tidelock/takes`, and the name's next run there skips those items. A pipe cannot tell whether its reader used a line that was
written, so to take just a few items use `--count`, not `| head`.

`collect` prints the kept items and then says `done` for them; `--keep` only prints. The client may have handled some of these items
before it went. The name keeps its next `seq`, so if the client comes back it goes on from there, and no old request fires again.

`--erase` also frees the name, of which a port has at most 65,536. Use it for names that nothing will use again, such as `cli-…` and `tmp-…`:
an erased name starts anew at `seq` 1. It frees a name that has settled nothing too, though the command then fails, as for a mistyped name.
