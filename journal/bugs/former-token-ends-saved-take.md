# A saved take ended with its client's former token

**What was wrong.** A reader repeated its take with a new token, and the old one was revoked. After a failover the take was withdrawn, and a `lossy` lost its item. No release had this.

**Cause.** The log's token was written only when a request's terms changed, and a stream's repeat has the same terms.

**Fix.** Every request that stays saved also saves its token. The log still has one token for each name, which is that of its latest request.

**How it was found.** By an independent model tester of the fix that ends saved requests with their token. `SentAwayTest.aRepeatWithANewTokenOutlivesTheOldOne` and `former_token_ends_saved_take` show it.
