# One `history` call killed servers

**Found** by a model that tested 0.6.0. Each of 256 partitions had passed an item of 1 MB. A call for one step killed the server that was asked, and the command then killed the next.

**Cause.** The server held the answers of all parts before it merged them. Each had a small budget, but always brought its first step whole.

**Fix.** A part withholds a step that is over its budget, and names its place and size. Answers are merged as they come, and only one page is kept. The one large step that may end a page is fetched last, once its memory is held.
The first answers also tell how far the page can reach, so most other parts read nothing.

**Test.** `HistoryPagesTest`, and `faults/isolation/history_of_partitions_kills_server.py`.

**Cost.** A page with a large step takes one more round trip. A leader of 0.6.0 withholds nothing, so the bound holds once all servers are upgraded.
