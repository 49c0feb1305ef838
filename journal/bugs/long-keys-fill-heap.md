# Long JSON keys stayed on the heap

- **Found by** a model's review of our assumptions about libraries, with `faults/isolation/long_keys_fill_heap.py`.
- **How it showed.** 54 items with distinct keys of 40 KB passed through an empty queue, and the server ran out of memory.
- **Cause.** A Jackson factory keeps 6,000 keys of any length. We had three for items: two that check them, and one for expressions.
- **Fix.** All three use `JsonParsers`, which replaces its factory after each 2 MiB. Turning the table off would select a parser that gives
  no byte offsets, which `PortBody` needs.
- **Cost.** An atomic addition for each text that is parsed.
- **Test.** `JsonParsersTest`.
