# A put fired after `close()` on a slow link

**Found by** an independent model tester of the clients. No release had this.

**How it showed.** A named writer closed with 3 MB on their way. Its saved put fired 6 s later.

**Cause.** `leave` waited behind the upload. The library gave up after a second, so the server took the stream's end for a reconnect.

| Option | Verdict |
|---|---|
| Wait 5 s for the answer to `leave` | That only moves the limit to a slower link. |
| Wait while bytes move | `close()` could take minutes. |
| **Resume the name again** | It needs a new stream, which passes the upload. It withdraws saved puts and keeps out late ones, at servers of 0.4.0 too. |

That resume [ended the sessions that share the name](closing-writer-ends-sharing-successor.md), so the new stream now says `withdraw` in its place.

**Cost.** With puts waiting and the cluster out of reach, `close()` takes 5 s, not one.

**Tests.** `test_closing_a_named_writer_cancels_no_overdue_put` and `close_behind_upload_leaves_put`.
