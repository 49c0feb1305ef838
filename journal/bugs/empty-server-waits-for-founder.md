# A server with an empty disk waited for a founder that was cut off

- **Found by** the audit, as finding 22: shards were unserved for 4.6 to 6.9 s after such a return during a site's cut.
- **Cause.** The server asked all founders who they were, and waited 2 s for the silent one before it fetched the catalog from the others.
- **Fix.** It fetches from each founder as that answers, and goes on with the first catalog that ends its doubt. Founding a cluster still takes all founders.
- **Cost.** That catalog may be older than another founder's, as the one on a restarted server's own disk may be.
- **Test.** `FoundingTest`, whose third founder never answers. It hangs without the fix.

**Area:** progress
