# What has become of an attempt

When a lease ends and no take has reported the ticket, the `jobs` must choose: wait, count the attempt, or give it again for free. In 0.6.0 it inferred the answer from the graph, and was wrong in three ways.
It [failed jobs that lay in a buffer](bugs/job-fails-that-no-worker-saw.md), [gave dropped ones for ever](bugs/job-circles-for-ever.md), and [took one job for another](bugs/stuck-item-stalls-other-job.md).

Now each fact comes from the place that knows it.

| Fact | Who tells it |
|---|---|
| A take has got it | The port, for first attempts too if a buffer or a cut lies before it |
| It lies in a buffer | That buffer. Each kind answers `Kind.mayHold`, which has no default. Rows and cells are searched for the ticket. A queue, which may be on disk, notes where it ended when nothing lay before it. |
| It has become a dead letter | The end that took the letter, with the buffer that it left. A copy's letter bars only that copy's way. |
| A filter has dropped it | The filter itself, which is run again on the item. Cells, bags, pools and mailboxes pass the item on as it is. |

`Handling` says what each channel may do to an item that is not known. Its `switch` has no default either. `Whereabouts` draws the conclusion.

**One case is left to deduction:** a filter behind a join, a log or a rule that combines items, where the item is not known. If the way is clear and nothing on it can lose an item, the filter has dropped it.
If a `lossy` lies there too, the attempt counts only if takes waited from before it was given until its lease ended. Either way the port must have had one leader and one link throughout, so that no report was lost.

A first attempt is never free, so a job with one try still runs at most once. Before a last attempt counts for being nowhere, the search is repeated a lease later, since a step that moved it may have been in doubt.

| Option | Verdict |
|---|---|
| Each step reports what it drops | Steps are found on other threads, in folds and in runs, and a lost report would leave the question open. Asking can be repeated. |
| Refuse a filter and a `lossy` behind a join | It would refuse sound connectors, and waiting takes tell the two apart. |
| Wait while any copy lies anywhere | An unread audit queue would hold the job of a crashed worker for good. |

## What it costs

- Behind a buffer or a cut, each job costs one more report and one more write of its row. A `jobs` whose `work` is its workers' port on the same shard pays nothing.
- A bag, pool or join that has been asked keeps an index of its tickets until its leader changes.
- An attempt that no take has reported keeps its lease while a part on its way is out of reach.
- A first attempt's row has one more mark, which 0.6.0 ignores. Below level 4, a far port that a filter bars is not seen, and a letter that another shard takes may not be told.

## What cannot be told

Take `fifo(w, p) fifo(w, q)`, where plain takes read `p` and nobody has read `q`. Either `p` has workers that crash and `q` is an unread audit, or `p` is the audit and the workers are late. The servers see the same.
The attempt counts, as for any take without `confirm`. Once a take has confirmed at either port, they differ.
