# A reader that an item could not reach lent its age

**Found by** an independent model tester of cut connectors (`faults/progress/filtered_reader_lends_its_age.py`).

**How it showed.** A router fed `any`, and two filters before `small` and `large`. Takes came at `large`, `any` and `small`. A small item went to `small`, the youngest.

**Cause.** `Outlets` gave an output the age of the oldest sink behind it, whatever the item. To end that preference it then sent the sink to the back, so `large` lost its place too.

**Fix.** When a candidate is complete, each of its outputs counts with the sinks that the item reaches. If another is older then, the search starts again from the same writer. Nobody loses a place.
`OlderReaders` judges alike, or a writer would give way to the unreachable reader for ever.

An item that reaches no sink is still that output's turn, as before. To pass such outputs over would cost a router with a filter at each output its whole width for every item.

**Cost.** One more search for each output that loses its turn so.

**Test.** `AutomatonTest.aReaderThatAnItemMissesLendsNoAgeAndKeepsItsPlace`.
