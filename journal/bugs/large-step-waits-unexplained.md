# A step that was too large waited, and `why` gave a wrong reason

**Found by** an independent model tester of the memory fixes (`faults/operations/large_step_waits_unexplained.py`). It came with [the limit on a step's results](stored-item-fans-kill-servers.md).

**How it showed.** A stored 1 MB item went to 30 transformers, on 512 MB heaps. The takes waited, and `why` blamed costly expressions. They went on waiting when the shard's share grew.

**Causes.** The search passed such a step over and kept no trace of it, and its seed slept until an end changed. The search could also learn from that failure that the seed needs
some other end. And the limit, half a shard's share, was lower than the heaps required: 64 MiB took 1.5 GB.

**Fix.** The automaton notes each step that it passes over (`OversizeSteps`). `why` answers from the note if its ends still stand as they did, and so does not compute the results again.
When the limit grows, every region runs, and one with notes searches afresh. The limit is now a thirteenth of the heap past 128 MiB, so 1 GiB allows all 64 MiB.

**The same mistake elsewhere.** The search behind `why` kept its results without a shelf, so many questions at once could fill the heap. It takes one now.

**Tests.** `MemoryTest.aStepThatIsTooLargeIsExplainedAndFiresOnceItFits`, `HeapShareTest`. `faults/isolation/large_steps_at_once.py` has every shard take the largest steps at once.

**Cost.** Heaps of under 1 GiB still allow less than 64 MiB. A step is in memory as its values and as its record, on each of a server's three copies at once.
