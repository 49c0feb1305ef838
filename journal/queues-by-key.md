# Queues by key, stamps and calls

## The problem

Request and reply had a filter and a fifo for each caller. It fell from 5,000 calls a second to 500 once 1,200 callers were deployed, and a new caller needed a redeploy.
A caller named itself in its request, so anyone could have a reply sent to another. And `jobs` kept a row for each job that waited for its key, so it stopped looking after 32,768:
one busy key stopped them all (`hot_key_stops_other_keys`). Both need many queues of any length, of which most are short or empty.

## The store

Only the last of these was built. The others were judged by reading and arithmetic.

| Option | Verdict |
|---|---|
| A chunked fifo for each key | A file and a loose head for each of 100,000 names, and no way to write one with a single item. |
| A row for each item, paged out like a join's | It exists, but takes about 250 bytes of heap an item on every copy. |
| Items stay in the inlet, and each key lists its indexes | Nothing is copied. But the heap grows with the items, one absent name pins the whole inlet, and a name's backlog is scattered over every chunk. |
| Chunks of their own, each shared by many keys and freed by a count | Space returns at any place, without copying. But sealing, limits, repair, moves and backups would each need a second way to find chunks. |
| **Extents of the buffer's private queue** | All of those work unchanged. The price is that the queue shrinks only at its front, so live extents are copied past the dead, and logged again. |

The [rules](../docs/internals/queues-by-key.md) are in the manual.

- **Scattered names.** With 100,000 names that each get an item now and then, every page-out makes extents of one item, at 120 bytes of heap each: 300 MB after 2.5 million items.
  So small extents are joined in tiers of eight. In `MailboxTest`, 1,000 names with 60 items each leave a snapshot of under 8 bytes an item, where an extent for each would take 16.
- **How much stays loose.** The first guess was four heads, or 16 MiB. A test of jobs on disk then had a snapshot of 22 MB where it allows 8. With one head it was 11 MB, since the key's second job still pinned the inlet.
  Now that job has its item in its row, and half a head stays loose.
- **Rows out of order.** A job that leaves its queue is older than rows that exist. Inserting into the sorted array would move up to a million places for each job, so such rows lie in a small tree beside it.
- **Taken from disk, logged again.** An entry on disk has its tag before its bytes, so a take cannot name it as a chunk and an index, as at a fifo. Not built: tags in an item of their own.

## The stamp

| Option | Verdict |
|---|---|
| A channel in the automaton, which asks its source for the client | Offers would have to carry names, and a channel that changes the item ends every run. |
| The port makes the item, dated when it arrives | The simplest. But a put that waits an hour for its partner would have the wrong time. |
| The port makes it, and dates it again whenever it is looked at | Snapshots, sieves and digests rely on an item that stays the same. |
| **The port makes it, and the planner dates it just before the step** | It costs a second search if the item has waited into another millisecond. |

The last has a price in the language: only stamps may read such a port. The simulator's oracle for times caught one fault in its first 300 seeds. After a search aside, the flag that let a newly dated step stand let the next put's pass too.

## What else the tests found

A named seed of `jobs` went another way with the queues, and `verify` rejected it. The first guess was the new code, and the second the checker. It was neither: a result that was undecided
could reach `out` behind the finished jobs that a later take had released. Only the order among different keys was wrong. Such a release now waits for the results before it.
A new leader does not know which came first, and settles all stored results first.

Another seed had an item get into a full queue. Its put had been answered across a cut, and a take made room before the decision arrived. Holding such a queue while any round is undecided would starve the reader of a full queue under a steady stream.
So a take waits only for the rounds that came before it.

## Knowing a reply

A caller knows a reply by its request's `seq`, so it needs no ids of its own. Numbers from 1 [were not enough](bugs/call-gets-another-reply.md). The Java library holds its session's lock until the call is listed.
Python and TypeScript learn the `seq` from the put's outcome, which the reply can overtake. They hold an unknown reply until all earlier calls know their numbers.
