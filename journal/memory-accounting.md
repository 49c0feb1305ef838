# Counting memory, and holding back before the heap fills

All runs use local servers with 1 GB heaps unless stated, on a machine that was busy with other work.

## The problem

At 080e06c a shard counted payload bytes only, once for each holder, and let every holder have 1 MiB whatever the sum. Fault scripts
and a review showed five results:

| Use | 080e06c | a7df38c |
|---|---|---|
| 18 buffers fill with items of 12 bytes | Two servers die at about 12 million items. | Writers wait at 3.3 million. |
| 1,000 buffers share a 1.2 MB item, and a server restarts | Out of memory at each start. The snapshot repeated the item in each of its records. | It starts. |
| 1,000 values of 1 MiB pass over HTTP with long timeouts, in 512 MB | Dies after 243. Each timer kept its request. | All pass. |
| A buffer is held back, and then another is emptied | 0 of 20 puts accepted | 20 of 20 |
| 110 HTTP puts of 1 MB wait at one connector | 50 of 50 puts at another refused | 0 of 50 |

Reading the code for relatives found more. One run of a region could put 256 large items in a record, and a round any number. An offer
had no limit. A broadcast to split buffers sent a copy for each, all at once. One step's expressions could make any number of 1 MiB
results. The share of the heap supposed four stores on a server, though failovers and repairs make more. `MemoryTest` and `HeapShareTest` have a case for each.

## Counting a shared value

Once the sum has a ceiling, counting a value for each holder is no longer harmless: one put to 1,000 subscribers would look like 1.2 GB and close the shard.

| Option | Verdict |
|---|---|
| Read the heap's use after a collection | Not built. It includes old garbage, and the engine would no longer be deterministic. |
| A count of holders in each value | Not built. A leader's two stores, a warm-up and a snapshot use the same objects from different threads. |
| Count the leader's objects by identity | Not built. A follower makes a new object for each record that has the value, so it would need more than was counted. |
| Charge each holder an equal part | Not built. When all readers but one keep up, the last pays a thousandth. |
| Count only repeats within a record, and mark those values (`Sharing`) | Chosen. It is what followers share. Unmarked values cost no look-up, and a snapshot remembers only the marked ones. |

The engine alone, with a follower's store, took these times for a put of 500 bytes and its takes. Each is the best of 25 periods in thread
CPU time, in three runs at a load average of 60 to 80.

| Connector | Before a5095f1 | a7df38c |
|---|---|---|
| A queue | 1.47 to 1.55 µs | 1.32 to 1.58 µs |
| Three subscribers | 2.36 to 2.66 µs | 2.67 to 3.50 µs |

## The ceiling

The first design closed everything at fixed multiples of the limit. It failed on paper: one large buffer, from an older release or a
burst of rounds, would put the shard above the ceiling and close the takes that could empty it. `Budget` therefore measures the shortage
by the first 2 MiB of each holder, for buffers, readers and clients separately. One hoarder then changes nothing for the rest.

A buffer that another can feed is never closed while it is empty, or a pipeline could end with all its items in the first stage. That leaves one item each
unbounded. Spilling to disk would remove the need to choose.

| Use, at a7df38c | Result |
|---|---|
| 200 buffers on each of three shards get 1 MiB each | Each shard stops at 118. Another connector's put and take complete. The cluster survives a killed server and a restart. |
| 1,000 readers each keep the shared 1.2 MB item | Takes wait after 102. |
| That item goes to 1,000 buffers that are read on another shard | No server dies, and the first subscriber gets it. |

## Large values

G1 gives an array of half a region or more whole regions, so a value of 1 MiB takes 2 MB in heaps up to 2 GB. Counting that would have
halved what a shard can buffer. Larger regions would have changed the collector's tuning for every workload. Values from 256 KiB are kept in pieces instead,
which costs one more copy where they enter a server and none elsewhere.

## Not counted

Waiting requests are bounded for each client and connector, not for each shard. Nor does the budget count the items that other fragments offer to a decider,
a connector's own structure, or the kept outcomes of ports that a connector no longer has.
