# A first use of 0.4.0

This is a model's trial, not a person's. The model had a fresh clone and the shortened manual, and read no source until it had listed its findings.
The machine was busy, so it judged no timings.

It ran the demo, the first session, the tutorial and the patterns but for the bridge. It wrote a service with a worker in Python and in TypeScript.
It found a backlog of 20,000 items in `top`, `why` and the console, and retried a dead letter. It then restored a backup of three servers into one
that ran from the archive, and took the backlog there.

| Finding | Change |
|---|---|
| After the tutorial kills `s1`, `take` and `status` failed, since the default address is that of `s1`. | Commands also try the other running servers of `./tidelock-data`. |
| The patterns' Node and Java programs could not find their libraries. | The page gives the commands. |
| The TypeScript types failed to compile for `es2022` without `skipLibCheck`. | They name the library that they need, and no longer expose `Buffer`. |
| Nothing said that TypeScript's `worker` must be awaited, or what `RetryLater` takes. | The page says both. |
| Messages said `finishConnect(..) failed with error(-111)`, `Unmatched argument at index 1` and `in map., so`. | Reworded. |
| The archive held what `pip` and `npm` had generated in the checkout. | Left out. |

`docs/check` and `examples/check` had hidden the first two. To run beside other clusters they set `TIDELOCK_CLUSTER` to all three servers, and they
supply the libraries. They still do, so only a run on the default ports shows what a reader sees.

An `export` in the tutorial would have mended that page alone. Always trying 7403 and 7406 could reach another cluster. So the others are tried only if
the folder's first server has the default address, and only while their recorded processes run. The libraries read no folder, and need the addresses.

One rough edge remains. `purge` asks for consent before it looks the buffer up.
