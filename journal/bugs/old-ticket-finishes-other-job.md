# An old ticket finished another job

**What was wrong.** A worker held a job while the cluster went back to before that job. Another job then got the very same ticket, and left by `out` with the first one's result.
The libraries' workers carry their reports over to the new cluster, so no mistake of a user was needed. No release had this bug.

**Cause.** A ticket was a job's place in its buffer and a step id. A restore skips step ids, but by the same amount each time, so two restores of one backup give the same.
`adopt` and `recover` skip none. A folder is copied while its server is stopped, so both histories even begin at the same id.

| Option | Outcome |
|---|---|
| Workers drop their reports when the cluster is another | Not built. It helps neither workers over HTTP, nor after `recover`. |
| Skip step ids at `adopt` and `recover` too | Not built. Going back twice to one state repeats the skip. |
| Add the time of day, times a large odd number, to the ticket's serial | Built. Engines have no random source, and this is the one input that two histories do not share. A wrong clock does no harm, unless it gives the same millisecond again. |

The step ids that clients see were [parted later](step-ids-repeat.md).

**How it was found.** By a model that had not written the code, from reading it. `KeyedTest.aTicketOfAnEarlierHistoryFinishesNoJob` fails without the fix.
So does `faults/faithful/old_ticket_finishes_other_job.py`, on real servers.
