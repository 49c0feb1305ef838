# A long run of bad items wedged its buffer

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** an independent model tester of the journal's admissions, with `faults/progress/bad_run_wedges_buffer.py`. With 400 texts before the first number, and a text as the newest item, every good put was refused.

**Cause.** A sample had only the next 256 items and the newest.

**Fix.** It also has a window that moves through the whole buffer, one place for each refusal. The window stays while a new first item is spared, so each further bad item costs ten refusals and no new search.
A sample that is too large for a message keeps a random part, where it kept the first.

**Not chosen.** To let one verdict stand for all the items of a run would end it sooner, but one stray text could then cost hundreds of good numbers.

**Test.** `BlameTest`.
