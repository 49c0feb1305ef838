# Sixteen `history` calls at once killed a server

**Found** by a model that tested 0.6.0, with a broadcast of 2 MB to eight readers on a heap of 256 MB.

**Cause.** A search was charged only while it read. Its answer, of up to 16 MiB and copied four times, was in no pool.

**Fix.** The part's leader holds memory until its answer is encoded. The server that was asked holds it until the page is JSON and the transports have room (`LargeAnswers`). `inspect` and `dead` go the same way.

**Test.** `HistoryPagesTest`, and `faults/isolation/histories_at_once_kill_server.py`.

**Cost.** On a heap of 256 MB, two or three such calls run at once. Others wait, and are told after 20 s to try again.
