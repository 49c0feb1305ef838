# The Python client's rate

Small items through the blocking Python client were the slowest of all clients and sizes, at half the rate of 0.2.0. The [guard against interrupts](bugs/interrupt-inside-python-call.md)
gave each put and each acknowledgement an errand of its own, with its own check for room.

Items of 100 B from one process through a `sync` to another, with one server, on four cores of a busy machine. Each row adds to those above, and is one run.

| Change | Client | Items a second | µs a put | µs a take |
|---|---|--:|--:|--:|
| None | blocking | 47,700 | 19.8 | 14.3 |
| A row of puts or acknowledgements shares an errand, and promises that nobody watches are kept under one lock. These were not timed apart. | blocking | 103,700 | 7.8 | 8.3 |
| None | asyncio | 63,800 | 13.9 | 11.0 |
| No generator around each call; an acknowledgement admits nothing unless the window was full | asyncio | 79,000 | 12.5 | 9.4 |
| `submit` yields to the loop every 256 puts | asyncio | 102,100 | 7.9 | 9.0 |

The last was a surprise. With the collector off, an asyncio put cost 8.9 µs and not 14.4. A writer that always finds room never lets its loop run, so every settled put stayed in the heap, to be walked again and again.

`clients/conformance/check time` then gave 122,041 a second against 49,801 for the blocking client, and 117,915 against 66,592 for asyncio.
Items of 256 KiB pass at the same rate as with Java. What remains is some twenty Python calls for each item.

Earlier releases, on 32 idle cores, as medians of three runs in turn:

| Client | 100 B: 0.2.0 | 0.3.0 | 256 KiB: 0.2.0 | 0.3.0 |
|---|--:|--:|--:|--:|
| Java | 709,738 | 517,843 | 1,293 | 1,301 |
| Python, blocking | 150,733 | 78,915 | 1,252 | 1,309 |
| Python, asyncio | 187,866 | 92,145 | 1,317 | 1,289 |
| TypeScript | 345,439 | 315,754 | 1,087 | 1,223 |

## The clients of 0.3.0

| Client | Bytes a value | Items a second | CPU a put, µs | CPU a take, µs |
|---|--:|--:|--:|--:|
| Java | 100 | 426,403 | 1.4 | 1.8 |
| Python, blocking | 100 | 122,041 | 6.4 | 7.3 |
| Python, asyncio | 100 | 117,915 | 6.9 | 7.7 |
| TypeScript | 100 | 225,043 | 4.7 | 3.3 |
| Java | 262,144 | 651 | 450 | 590 |
| Python, blocking | 262,144 | 658 | 433 | 591 |
| Python, asyncio | 262,144 | 654 | 364 | 531 |
| TypeScript | 262,144 | 547 | 1,168 | 763 |

`clients/conformance/check time` measures this. One process pipelines ready-made JSON texts through a `sync` to a second, which iterates and
acknowledges; three local servers, no TLS. Each figure is the median of 5 rounds of 200,000 or 1,000 items, after one to warm up. CPU is the
whole process's, user and system. It is one run, with clients and servers together on four cores of a busy machine (AMD EPYC; Python 3.11, grpcio 1.51, Node 20, Java 25).

`clients/conformance/check failover` times one client that puts and takes by turns, on three local servers with TLS. The figures are its longest
wait in ms, as the median and the worst of five rounds, with 0.3.0 (fb27653) on 32 idle cores.

| Client | The leader is killed | It returns, and gets its shard back | It pauses |
|---|--:|--:|--:|
| Java | 109, 138 | 44, 64 | 451, 455 |
| Python, asyncio | 147, 152 | 50, 54 | 431, 443 |
| TypeScript | 116, 134 | 46, 55 | 423, 429 |
