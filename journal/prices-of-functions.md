# The prices of functions

**The problem.** Whole libraries of CEL functions are offered, but `CallCosts` priced those that someone had thought of. One item at `format` [killed servers](bugs/formatted-item-kills-servers.md).

| Option | Verdict |
|---|---|
| A test that each function is on a list of priced or cheap ones | `format` was on the list. |
| A limit on measured time or allocation | Servers would disagree on which items fail. |
| Measure every declared overload against its charge | Chosen. |

**The rule.** For each unit that it is charged, a call may allocate 500 bytes and run for 3 µs. Its result may take 32 bytes for each unit that was charged before it began, which is 128 MiB at the limit.
`PricesTest` takes the overloads from the library, so a new one is tried unasked. Its operands are long, deep, repetitive or full of huge doubles, and calls that fail count too.

**What it found.** The library's errors quote their operands, and Java copies a collection's text at each level. Any failing call on an item of 250 KB, nested 900 deep, thus allocated 1.7 GB.
Items now write their text in one pass. Pricing depth instead would have refused items that work. `split` made its pieces before paying for them.

**Numbers.** An item's integers of 64 bits are ints, and its other numbers are doubles, so `==` and `<` see a longer number rounded. On those values they are exact, and `CoherenceTest` holds every
other comparison to them. A key is stricter: from 2^53 on it goes by the item's digits, since two ids must never share a group.
