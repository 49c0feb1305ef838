# A loop that never waits

## The problem

One server's log pipe filled. At its next line the loop blocked, and [its shards stood still](bugs/stalled-log-stops-shard.md) while `/healthz` said 200.

## The log

| Option | Verdict |
|---|---|
| Logback's or Log4j's asynchronous appender | A new dependency for one queue. It would not cover gRPC, which logs through `java.util.logging`, or a plain print. |
| Make standard error non-blocking | The flag belongs to the pipe, which other processes share, and Java cannot set it. |
| Put a buffer in the place of `System.err` | Chosen. It covers every logger, and only its own thread can block. |

The buffer holds 1 MiB. When it is full it drops its oldest lines, not the newest, since the last ones say why a server stopped. The count of dropped lines is written in their place.
At an exit the process waits up to 3 s for the buffer, after the server has closed. A kill, or the JVM's own exit for lack of memory, loses what the thread has yet to write.

## Health checks

With more than two cores, other threads serve clients, and outlive the loop. So each check now queues a task on the loop, and all checks share one task, since anybody may ask.
Simply not answering would have needed no time limit. A 503 after 2 s was chosen, because it says why, and `/metrics` must still answer with `ready 0`.

`status` cannot tell a frozen server from a dead one by its silence. It can by its port, since the kernel still accepts connections. It then asks for a restart, and offers no `recover`. Through a proxy an open port shows nothing, and the advice is as before.

## What else could block

The code was searched for files, name lookups and locks that the loop or a client's thread reaches.

| Call | Now |
|---|---|
| `revoked.txt` was read by whoever checked a token: a client's thread, which on two cores is the loop, or an engine | A thread of its own reads it |
| The console's files were read from the jar on a client's thread | On a virtual thread |
| Names of peers | Were looked up on other threads already |
| An engine's spill files | Run on a strand, which the loop leaves behind after 20 ms |
| The witness's file in `/dev/shm` | Stays on the loop, since it is used only on a tmpfs |
| Loading a class from a jar on a hung disk | Remains. The health checks then fail. |

A flight recording then checked that list. It took every file access and wait, and each lock held over 5 ms, at one of three servers with TLS, through a deploy, a backlog, a backup, a crash, two moves and a revocation.
Of 34,728 events, 692 were on the loop or a client's thread: 588 for the witness's file, 100 for loading classes or waiting for one's initialiser, and 4 reads of the kernel's random numbers.
