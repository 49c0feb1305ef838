# Two more fresh requests get 503

**Since then:** [Requests carry their generation](../requests-carry-generations.md) in place of a date, and the scripts pass.

**Found by** an independent model tester of stale requests. Both stayed open. The answer is `unknown`, and a repeat works. The ways below were worked out from the code, and none was built.

## A new name that waits while its port loses tombstones

**How it shows** (`faults/exactly_once/waiting_new_name_is_superseded.py`). A new name's take waits while 1,100 other names are erased. Then the leader is killed, the connector moves, or the
take's server wakes from a pause.

**Cause.** A ledger with nothing settled is dropped when a leader begins. The name is then in a [watermark](lost-tombstones-let-puts-in.md) that is newer than the request.

| Way | Why not |
|---|---|
| [Pin](replaced-session-outlives-tombstone.md) the ledger, as a stream does. | Each withdrawn or rejected HTTP request would leave its name for good. |
| Keep such ledgers for some seconds after a leader begins. | The request's server has not heard the generation, so the request must outlast a timer and a check of its age. It does nothing for the pause, where no leader has seen the request, and the port cannot tell it from a late copy for an erased name. |

## A far request just after a library's resume

**How it shows** (`faults/exactly_once/far_request_after_library_resume.py`). A library opens a name, and an HTTP put for that name follows at once through a server 140 ms away.

**Cause.** That server can show that the generation is the older only to within a message's way. [HTTP's `resume` waits that out](near-put-fires-after-resume.md), and a stream's does not.

| Way | Why not |
|---|---|
| Wait before `opened` too. | Every named session would open later, by 30 ms and half the longest round trip, to spare a repeat to clients that use one name in both ways. |
| Let a request in doubt pass. | One that is really older would double an item. |
