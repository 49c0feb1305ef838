# A check of workers, rows on disk and relays

A model that wrote none of that code read it, and aimed these runs at it. They were on real servers, on four cores of a busy machine. Each cell is one run.

| Script in `faults/` | Before the fixes | After |
|---|---|---|
| `workers_through_relays`, seed 1 and then 2 | Clean, in 30,025 puts | Clean, in 40,825 |
| [`large_chunks_stop_restore`](bugs/large-chunks-stop-restore.md), both kinds | Failed | Clean. Groups failed once more, on a second limit for strings, until that was lifted too. |
| [`name_like_a_workers_expires`](bugs/name-like-a-workers-expires.md) | Four doubles | Clean |
| [`ticket_keeps_old_lease`](bugs/ticket-keeps-old-lease.md) | A good job failed | Clean |
| `large_item_breaks_relay` | None of three items came; all did with `--direct` | All came, over five relays |

A relayed response was admitted to the leader's pool twice, and so counted against itself. The relaying server still breaks a tunnel when it has no room, and the client repeats.

Wrong guesses: that a leader which holds a relayed writer back would miss its death, and that a purge, a refill and a wiped copy would confuse rows on disk. Odd jobs, such as one of 1,000 levels, stopped no Python worker.
A worker's name did stay for good if a transformer had added fields to its job, since only four were read.

Not run: partitions, tokens that expire or are revoked behind a relay, and a backup under load.
