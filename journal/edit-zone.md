# No item is partway through a change

## Problem

A change was accepted unless an objection to one buffer fired. But an item has copies and partners in other buffers, so one could end as in the old connector and another as in the new. Each round of testing found more such edits.

## Rule

`Hops` cuts both connectors apart at their ports and holders. The *edit* is every hop that differs. `EditZone` then asks two things of each old holder:

- Is the edit **behind** it: upstream, or on another branch of a fork upstream?
- Is the edit **ahead** of it: downstream, or on two ways into a channel where its items meet others?

With only the first, an item ends as in the old connector, and with only the second as in the new. With both, the change is refused. An item that is carried with an edit behind it is marked, so the next change counts that edit too. A poor pairing only makes the edit larger.

A keyed buffer's new times are an edit at its exit. Two things are let through: ports that come and go at a running total, and items with nothing but new readers' branches on both sides.

An edit behind can also let later items pass held ones. So it is refused if it lies on the way to one of their readers, and their writers have a way round the holder to that reader. Lanes that a ring of tokens keeps in turn are excepted.

A dead letter counts as content of the holder that it left. A change does not read the letters, so it is not refused for them. It records in `Lineage.Rename` which holders they can no longer go back to. Release 0.4.0 ignores the new fields, and drops them when it makes a change, after which older letters stay.

## Options

| Option | Outcome |
|---|---|
| More objections | Not tried: they judge one buffer at a time |
| Pair every channel | Not built: digests of hops need no pairing, and ignore syncs and names |
| Count a new reader as ahead | Built first. It refused two subscribers added in a row (`second_new_reader_is_refused`) |
| Never count a new reader as ahead, nor a lone new time | Built second. Both let [an edit behind](bugs/new-reader-doubles-delivered-items.md) [pair up with them](bugs/retimed-delay-frees-item-early.md) |
| Mark with `cameOtherwise` | Built first. An older objection then refused the same case, so the mark is `metFewer` |

## Cost, and what is left

The check is coarse. It refuses harmless edits in loops, around joins and on two branches, such as one expression in a component that two subscribers use.

The older objections are still there, since the check relies on them for a cell's own rules, totals and new readers. `RandomRewiringTest` now demands one connector for each item across ports, but draws only trees of fifos, cells and expressions, with no keyed buffers or letters. `PartwayItemsTest` has examples of those.
