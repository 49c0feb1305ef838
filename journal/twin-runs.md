# Requests that no server can tell apart

Each row has two runs in which the servers get the same input, and the clients want different things. So the promises choose one outcome, and the tests hold the product to that.
For a close, the client can now [say which it wants](stay-and-receipts.md), and `StayTest` has each row with and without the flag. Libraries before 0.4.0 are refused, which ends the row about 0.2.0.

| Case | In one run | In the other | Shown by |
|---|---|---|---|
| [A close at a stalled server](bugs/closed-put-fires-after-outage.md) | The client called its saved request off, so it must not fire. | It gave up on the silence and will repeat, so it must. | `closed_put_fires_after_outage --stalled forwarder` |
| [A death in a failover](bugs/death-during-failover.md) | The client died after its server. | It is cut off, and its request has time left. | `death_during_failover` |
| A late `resume` without a generation | It is a copy, and must do nothing. | The client restarted, and its requests must end. | `late_resume_ends_live_take` |
| A proxy's reset | The proxy ended the connection, and the request must stay. | The client died with bytes unread, which resets it too. | `proxy_reset_loses_item --way http` and `--way plain` |
| A late copy of a waiting request | It is a copy, and the timeout runs on. | It is a repeat, whose timeout runs from its arrival. | |
| An idle session of 0.2.0 | It reconnects to a name that was taken over, and must be turned away. | A session of 0.3.0 opens to share that name, and must be let in. | |
| [A false 412](bugs/new-name-gets-412.md), once memory has run out | The name was erased, and this is a late copy. | It is new, and other erased names left the same bits. Finite memory has such pairs. | `FormerNamesTest` |

## What was weighed

| Idea | Verdict |
|---|---|
| Let a close count at a server that stood still | Tried. `--stalled forwarder` then passes, and both cases of the test below fail, since a pause withdraws saved requests. |
| After a doubtful close, or a failover, withdraw the request and [await](awaited-clients.md) its client | Nothing would fire late, and no `lossy` would drop. But the partner of a saved request would wait for a client that is away, where it is promised its step (`WaitingTest.aServerThatWakesToClosedSocketsWithdrawsNothing`). Not built. |
| Demand the generation in a `resume` of a used name | Tried. The late copy gets 412, but so does every client that restarts as 0.4.0's manual says, and it has no way on. `late_resume_ends_session`, `put_fires_after_resume` and `resume_after_restore` stop there. To demand it only while the name has a request open would shut out the replacement of a frozen client. |
| Give requests with a timeout a lease too | A `lossy` would lose the item of a reader that is cut off for 10 s. |
| Count only an orderly close as the client's | Proxies close in order too, and a killed process may reset. |
| Keep erased names exactly, on disk | It would end the false 412, since a disk is much larger. Each hit in the filter would wait for a read, and backups and changes would carry the names. `SpillSpace` could hold them, but it is not saved, so each snapshot would write them all again. They would need chunks of their own. [Built since](retired-names.md). |
| A filter of their own for throwaway names, which are most of the erased | It would make a false 412 far rarer, and needs a new format. Not built. |
| Probe more often behind 32 pipelined requests | The close is seen sooner, but never at once, and each probe is an interim response that the client must skip. |
