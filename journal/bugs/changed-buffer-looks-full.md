# A changed buffer looks full

**Found by** cluster seed 61966 at e5662d48. Release 0.5.0 has the same code.

**How it showed.** After a change, a put to a queue with 123 of 100,000 places filled was refused at its timeout, and `why` called the queue full. Nothing was lost. A take would have ended it.

**Cause.** The new buffer was built while the old one still had its memory, so it began over its limit, with no free places. The old part was then removed.
The sweep that weighs each new buffer once more saw the limit go, but did not count the places again. That also took the buffer off the list of those that wait for memory.

**Fix.** The sweep reviews an end whose limit has changed, as paging does (`InheritedItemsTest`).

**Area:** faithful
