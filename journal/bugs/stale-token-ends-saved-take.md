# A take that 0.4.0 had saved ended with its client's former token

**Found by** an independent model tester of the operator's tools. No release had it.

**How it showed.** During an upgrade, a reader's take waited at a server of 0.4.0 under a new token. After a failover it was withdrawn, since the former token was revoked, and a `lossy` lost its item.

**Cause.** At level 1 of the formats, a name's token is a note beside its saved requests. A leader of 0.4.0 saves requests and leaves the note as it is.

**Fix.** The note has a digest of the requests that it was written for, and counts only while that matches (`LatestToken`). It goes with the last of them.
Erasing it then would not do by itself, since 0.4.0 may settle them.

**What remains.** Release 0.4.0 logs nothing when a stream repeats a request on the same terms, so the former token's revocation still withdraws that one.
Its client is then awaited for 10 s, as after an expiry.

**Test.** `LatestTokenTest` and `stale_token_ends_saved_take`.

**Since 0.6.0** no server of 0.4.0 can run beside this release, so that path and its script are gone.

**Area:** delayed_or_refused
