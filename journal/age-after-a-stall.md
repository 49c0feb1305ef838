# After a stall, a request's age is still wrong in two ways

**Found by** an independent model tester who tried to break [the kernel's dating](put-fires-after-quick-resume.md). Both are open.

**Too young** (`faults/pipelined_put_fires_after_resume.py`). A put lies at a paused server. Its client resumes elsewhere, and then sends more on the old connection. The put fires. The kernel
dates only a connection's latest bytes. It can stamp each packet, but only through `recvmsg`, which Netty does not use for TCP. Dating all pipelined requests by the last tick would turn away good ones.

**Too old** (`faults/request_after_stall_is_superseded.py`). For 0.5 s after a stall, a request counts as old as the stall. If its name resumed meanwhile it gets 503, and its repeat works. Trusting the
kernel alone would mend that. But when a whole machine stands still, the kernel gets the held bytes only on waking, and a stale put would fire. The safe error was kept.
