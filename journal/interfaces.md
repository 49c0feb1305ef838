# The slowest ways in

**Problem.** The libraries pass 100,000 to 500,000 small items a second. One HTTP connection passed 340, and the command line a tenth of the libraries' large items.
`benchmarks/interfaces` times them all. Unless stated, figures are single runs on six cores of a busy machine, with three servers.

## HTTP

A connection has one request under way, and so waits a whole commit for each item. A request also costs the servers about 90 µs. That profile is flat: writing the answer is a fifth, the engine a tenth, and parsing 2%.

| Option | Result |
|---|---|
| **Batches:** `values` on a put, `count` on a take | Chosen. One client passed 101,000 puts and 144,000 takes a second, against 332 and 336. |
| No least gap between records. Each request counts as three inputs, so this was the first suspect. | 64 clients passed 8,900 against 7,800, but 16 passed 2,100 against 2,600. Not kept. |
| Start pipelined requests together | Not built. Few libraries pipeline, and a request may rely on the end of the one before. |

A batch is only its operations sent together, so repeats, `done` and withdrawal keep their rules. An error status still means that nothing happened: if part of a batch has an outcome, the
answer is 207 and the rest are `unknown`. With 409, a client that skips the bodies of failures would lose taken items. With 200, one that reads only the status would miss refused puts.

## The command line

Streams ran on the quick compiler's code, and `put` decoded, parsed and encoded each line. Times are in seconds, with 0.75 for the start.

| Change, added up | Put 300,000 of 100 B | Take them | Put 400 of 256 KiB | Take them |
|---|--:|--:|--:|--:|
| None | 2.8 | 3.4 | 3.3 | 1.7 |
| The optimising compiler | 2.1 | 3.0 | 2.1 | 1.5 |
| Plain lines are checked in place | 1.9 | 3.3 | 1.7 | 1.9 |

That compiler adds two fifths to the processor time of a single operation, so only streams get it. `take` did not gain beyond noise. It writes each line by itself, so that it knows which ones a closed pipe got.

## What is left

| Way | 100 B, items a second | 256 KiB |
|---|--:|--:|
| Java; TypeScript; Python; asyncio | 511,000; 215,000; 124,000; 115,000 | 705 to 786 |
| HTTP puts, one in each request, from 64 and 16 clients | 7,800 to 9,900 | 139 to 524 |
| The same with 0.3.0 | 7,800 | 301 to 523 |

Single requests are thus no quicker than they were. Among the features, the slowest are `dead retry`, at 1,400 letters a second, and `restore`, at 8 s for 200 MB.
