# A saved take ended with its client's former token

**What was wrong.** A reader repeated its take with a new token, and the old one was revoked. After a failover the take was withdrawn, and a `lossy` lost its item. No release had this.

**Cause.** The log's token was written only when a request's terms changed, and a stream's repeat has the same terms.

**Fix.** Every request that stays saved also saves its token. At level 1 of the formats the log has one token for each name, that of its latest request.
So after a failover, a name's requests under two tokens all ended with the later one. From level 2 on each request names its own (`eachOfANamesSavedTakesEndsWithItsOwnToken`), for about 16 bytes.

**How it was found.** By an independent model tester of the fix that ends saved requests with their token. `SentAwayTest.aRepeatWithANewTokenOutlivesTheOldOne` and `former_token_ends_saved_take` show it.
