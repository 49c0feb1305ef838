# A request that the network held acts after `resume` or `forget`

**Found by** the developers, as what [the generations](put-fires-after-resume.md) leave (`faults/network_holds_request.py`). It is open, and no server can fix it.

**How it shows.** A relay holds an HTTP put. Its client repeats it elsewhere, and erases its name. The relay lets go, and the item arrives a second time.

**Why no fix is possible.** An erased name may start anew at `seq` 1, with any value. The held put and such a start are the same bytes on a new connection, and reach
the server at the same time. A server that turned away the one would turn away the other. The same goes for a put from before a `resume`, and for an admin call without an id.
Only the client can tell them apart: the libraries show a generation, and the commands an id. A required field would break every HTTP program, and every older client.

**What a client can do.** Never use an erased name again, and close the connection of a request that it gives up.
