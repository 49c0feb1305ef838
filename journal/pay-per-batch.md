# Paying for each batch

**Problem.** Quaymark stopped near 320,000 puts a second. At 240,000 a put cost the servers 48 µs and 13.7 KB. The profile was flat: engines 38%, of which 30 points were steps;
API threads 26%; the loop 21%, of which 8 points applied records; and disk 11%.

Unless it says otherwise, a figure is from a machine with a load of 50 to 150 on 32 cores. Shares are of all servers, and come from one profile each.

## What was kept

| Change | Without | With |
|---|---|---|
| `JsonScanner` checks items and finds fields in a `Value`'s own array | 5.4% of the time, 19% of the allocation | About 2% and 1% |
| `Completions` are encoded without messages | Answers were 2.1% on engines, and encoding 1.5% | 1.6% and 2.2% of a total that had fallen by a third. So encoding gained nothing. |
| The encoder gathers 16 KB before each write to gRPC | Two writes for each item | Not timed by itself |
| A run is one page of each ledger, and `ValueTable` needs no map (`benchmarks/engine 64 manifest`, ns a put, twice) | Turns 943, 890; own copy 312, 298; follower 398, 377 | 687, 720; 59, 60; 242, 252 |
| `Session.putAll` and `takeAll` (the same) | Requests 420, 452 | 102, 100 |
| Frames are not copied behind their header | 2.3% of the allocation | None |
| 12 client threads in place of 8 on 32 cores (a quiet machine) | p99 77 ms | 69, for 0.9 µs a put |
| `StepCounter` skips ranks below all its registers | 6% of the load | Not measured |

On the quiet machine, with [runs](runs-of-steps.md), a put cost 53 µs at 300,000 before, and 30 µs and 8.3 KB at 520,000 after. API threads went from 14.5 to 8.6, and the loop from 12 to 7.5.
**Much of that is the higher rate, so neither was halved.**

## What was not

| Idea | Why not |
|---|---|
| One stream for all of a process's ports | Each of Quaymark's clients has connections of its own. |
| One write for each peer and cycle, and one inbox entry for each request | That was so already. |
| An HTTP/2 server of our own | A message costs a server about 50 µs, half of it in the kernel. gRPC's part is about 7% of all. |
| Followers keep slices of records, not copies | It would save a fifth of the allocation, but one item in a buffer would keep a whole record alive. |
| Writers gather 128 puts, not 32 | It would delay the hot writers of cut connectors, which have the longest waits. Not tried. |
| Readers top up after 4,096 takes, and the commit of a last take is announced at once (ff583062c) | `hot`, offered 500,000, fell from 451,000 to 290,000, so it was reverted. It may only have kept feeds on, which then sent a mebibyte a record. That limit has gone, so it is worth another run. |

A wrong guess was that two thirds of an engine's time lay outside steps. The benchmark of engines has warm caches, and servers do not.
