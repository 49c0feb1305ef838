# A waiting join stalled two queues

**Since then:** [Loans](../loans.md) have replaced these rules. Both cases of the script pass, and so does `evenIfTheJoinCrossesShards`.

**Found by** an independent model tester of the fixes for starvation (`faults/progress/kept_buffer_stalls_its_reader.py`). [The fix for near steps](near-step-starves-behind-far-ones.md) caused it, and no release has it.

**How it showed.** With no fault and no distance, one client passed items through two queues in turn while a take waited for an item of both. The queues fell from 65 items a second to 3,
and 24 of 32 takes with a timeout of 200 ms were refused beside their item. The simulator showed the same on the writing side, and for a join that crosses shards.

**Cause.** `Lookouts` kept each buffer for the join until the other came back, but the other's client was waiting for the kept one. Nothing remembered that a keep had failed, and each
made the next longer, since it counted as the other buffer's time away. A keep also ignored its rivals' timeouts.

**Fix.**
- `Setbacks` counts the keeps and lookouts that served nobody, by buffer. After three the buffer is spared for 4 s, and twice as long after each further one, up to 32 s. Serving the request clears the count.
- No buffer is kept while another request in the view has under 250 ms left, beyond the time for votes. The planner then serves it as usual.
- An item that waits only because it is kept starts no gathering of its own. Across shards, such gatherings had kept each other going.

| Attempt | Verdict |
|---|---|
| Only discount the time for which the other was kept | Not tried: by arithmetic each item would still wait about two turns. |
| Keep a buffer only for the way to its other half | Not tried: links have no measure of a round trip, and it would miss a chain of buffers. |
| Clear the count when a step is planned for the request | Rounds on a stale offer fall short and cleared it, which halved the pace across shards. |
| Spare a buffer only after eight tries, for 2 s | The queues kept 92% of their pace, and the near put still waited 20 s and 38 s. |
| Let a last call use a buffer that only a lookout has reserved | The refusals across shards stayed, so it was taken out. |

**Cost.** Keeps in vain still happen, of up to 1 s each: three at first, and in the end one in 32 s. In the simulator the queues keep 99% of their pace over the first 40 s, or over 75% if the join crosses shards
(90% without lookouts). A step that does starve waits longer after three failed tries, and is not helped against rivals whose timeouts are too short to wait.

**It reopens the starvation in part.** In `near_step_starves_behind_far_ones` the longest wait was 22 s, where the limit is 10 s and the first fix had 3.8 to 5.4 s. The script was not rerun without this change,
and the cause is not traced: the simulator does not show it. Ordinary pace and timeouts matter more, so that case was `open` again.

**Left open then.** If the join crosses shards, about half of the requests with a timeout of 0 are refused beside a ready buffer, and 2 of 54 with 200 ms. Before there were lookouts it was half, and 1 of 56.
The likely cause is that the buffer is reserved or gathered for the older request. A last call that passed those reservations would let near pollers starve a far request.

**Tests.** `WaitingJoinTest`, for both sides. Without the fix its workloads keep 3 to 8% of their pace, and 18 of 32 requests with 200 ms are refused. `evenIfTheJoinCrossesShards` was expected to fail.
