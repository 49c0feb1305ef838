# An interrupt inside a blocking Python call lost an item, or crippled the session

**Found by** an independent model tester of the clients (`faults/exactly_once/interrupt_inside_python_call.py`).

**How it showed.** A signal handler raised while the library's call was running, not waiting. Iterating lost 13 items in 92 interrupts. `take` lost 7 in about 15,000, and
left sessions that gave nothing or crawled. Writers crawled too.

**Cause.** Callers changed the session's state on their own thread, in several steps, and a handler can raise between any two. An item was popped and not returned, a take was
counted and not sent, or a flush was marked as due and never scheduled.

**Fix.** Handlers run only on the main thread, so that thread now leaves every change of several steps to another thread, as an errand (`_errands.py`). It waits for the errand,
except in `acknowledge` and in a small put that is sure to fit. An iteration moves a ready item to its call in one step. Each call prepares an errand that undoes it, and queues that as its
first act after an interrupt. The main thread no longer waits on a standard future either, whose lock an interrupt can leave held. Other threads and asyncio work as before.

**First attempt.** The network thread ran the errands. A future's callback there that wanted a lock of the program's would have deadlocked with a caller that held it. They have a thread of their own.

**Not tried.** Waiting for the errand in every call is simpler, but would cost two thread switches for each pipelined item. Masking signals does not help, since
another thread receives them and the handler still runs.

**Cost.** On the main thread, with one server on three shared cores, the medians of six runs were: `submit` 25 µs of CPU instead of 15, and 40% fewer a second; an iterated and acknowledged
item 15 µs instead of 11, and 25% fewer. A waiting `put` or `take` took about 15% longer, though the runs differed by more. The table in docs/python.md was not measured again.

**What no library can do.** An interrupt may come between a call's return and the caller's use of the item, as it may at any later line. The item is then unacknowledged, and the name's next session gets it.

**Tests.** `test_interrupts.py` in the conformance suite raises at each place of `take`, `next`, `acknowledge`, `put` and `submit` in turn.
