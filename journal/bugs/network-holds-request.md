# A request that the network held acts after `resume` or `forget`

**Found by** the model developers, as what [the generations](put-fires-after-resume.md) leave (`faults/exactly_once/network_holds_request.py`). No server alone could fix it.

**How it shows.** A relay holds an HTTP put. Its client repeats it elsewhere, and erases its name. The relay lets go, and the item arrives a second time.

**The part that is fixed** (`--closed`). The advice was to close the connection of a request that is given up. But a healed network delivers the request and then
the close, and the server started the one before it read the other. It now starts a request only after reading all that has come
(`ForwardingTest.aRequestThatComesTogetherWithItsCloseIsNeverSent`). A close that comes apart from its request still races with it.

**Why the rest has no fix.** Take two runs. In both a client puts 7 at `seq` 1, and erases its name. In the first, a relay then opens a connection and sends a held
copy of the put. In the second, the client starts anew, and at the same instant opens a connection and sends the same bytes. The servers get the same input in both,
so they do the same. The first run needs the put not to fire, and the second needs it to. The same goes for `resume`, and for an admin call without an id.

| Way out | What it breaks |
|---|---|
| Keep `done` through an erasure, and answer 410. | An erased name starts at `seq` 1, as 0.2.0 documents. It would not help `resume`. |
| Turn away a value that the erased name had put. | The second run. |
| Answer 503 or a redirect once, and accept the repeat. | The second run, for a client that does not repeat. A second held copy would pass for the repeat. |
| Require a generation in each request. | Every HTTP program, and every older client. |

A name that is neither resumed nor erased is safe: a late copy gets the first outcome, or 410. So are the libraries, which show a generation, and the commands, which show an id.

**What a client can do.** Never use an erased name again, and close the connection of a request that it gives up.

**Fixed in 0.4.0**, by the last of those ways. [Requests now carry their generation](../requests-carry-generations.md).
