# A filter that moved across its buffer gave items to another subscriber

An independent model tester of changes and moves found it in 0.2.0. A change put each subscriber's filter before its buffer, and the held
items then passed no filter at all (`faults/faithful/moved_filter_is_skipped.py`).

## Cause

`Pairing` found the right successor, but nothing asked what the items would go through: they had taken the old way in, and took the new way
out.

## Fix

Each holder has a `Treatment`: its routes from the put ports and to the take ports, known by the filters, transformers and rules on them.
Expressions that gate a router count too, and in a loop the holder's place counts. Items are handed over only if the routes out are the
same, or every old route in still exists. Otherwise the change is refused.

The same mistake let a reader move across a buffer: moved before it, the reader missed the held items, and moved behind it, got them twice.
That is refused too.

## Cost

Changes that edit expressions on both sides of a buffer with items, or move a reader across it, now wait until it is empty. Two tests of
`InheritanceTest` had asserted that they were kept.

## Tests

`InheritanceTest`, and `RandomRewiringTest`, which runs random connectors by the reference semantics, rewires them with items held, and
compares what each reader gets with what the old and the new connector would give. CI runs 500 seeds, and 8,000 have passed
(`-Dseeds=8000`).

## What is left, and what was set aside

This judged each change alone. [Two changes](two-changes-skip-filter.md) could still do what one could not.
