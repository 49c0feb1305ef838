# A server that clients cannot reach gets its leads back

**Found by** a model that searched this journal for admitted bugs ([slow servers](../slow-servers.md)).

**How it showed.** A minute after its demotion it led again, and its clients waited until they were relayed or it was demoted once more (`faults/progress/hidden_server_leads_again.py`).

**Cause.** Clients miss only a leader, and quiet ones dial no follower. So the way to it was tested with its leads.

**Attempt, undone.** It is tested with a dial. After that minute the server's reports say that it awaits a visit. Its peers then name it as `next_leader` to their streams, every 5 s, and each library connects ahead.
The first bytes that arrive restore it. If no peer has a direct client, none can show the way or be delayed, and the minute is enough, as before. A peer of 0.4.0 skips the new field and invites nobody.

| Rejected on paper | Why |
|---|---|
| Only wait for a visit | A mended server might never get one. |
| Invite from the start | A server that only some clients reach would return after 10 s, and delay the others more often. |

**How it failed.** An invitation need not bring a visit, so [a mended server stayed slow](mended-server-stays-slow.md).

**Test.** `hidden_server_leads_again` is expected to fail.
