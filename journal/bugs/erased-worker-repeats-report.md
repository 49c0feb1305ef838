# An erased worker put a report twice

A worker that was away for 10 s lost its name, and put its unanswered reports again under a new one. `jobs` ignored the second, but a copy of `result` showed both.

| Option | Verdict |
|---|---|
| Drop every unanswered report | After 10 s away, a job that was done would wait out its lease, and might fail for good. |
| Keep the name, or a tombstone, while it has unread outcomes | Killed workers would leave memory behind. |
| **A port keeps the next `seq` of its last 256 erased writers** | The size is fixed. `FORGOTTEN` carries the number, and the worker repeats only from there on. Without it, the worker drops what it had sent. |

`faults/exactly_once/erased_worker_repeats_report.py` loses one answer and one request for each library.

A gRPC client whose own name had a worker's form also expired, which no promise allowed. `open` now says `ephemeral`, which is saved with the name, and the form
means nothing to a server. The test is in `BlankClientsTest`.

## How long the number is kept

A review of the journal showed what 256 cost: when a site with more workers was cut off for 10 s, their finished jobs ran again. A change dropped even those 256, if the port had no other client.

`ErasedWorkers` now keeps each for at least the lease, and at least an hour, since the buffer may be on another shard. After that no report counts. They take 104 bytes each, within a 32nd of the
shard's memory and 65,536 to a port, and a change passes them on. The test is `ErasedWorkersTest`.

That still forgot a worker among tens of thousands of others, or after an hour of a longer lease on another shard. Its finished job then ran again. 0.6.0 called this a proven limit, but a model that
reviewed it noted that other names are kept on disk. So from level 4 on, in those two cases a worker now gets a row among the port's retired names. That costs under 100 bytes of disk for each killed worker, until `undeploy --forget`.
