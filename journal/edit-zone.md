# No item is partway through a change

## Problem

A change was accepted unless an objection to one buffer fired. But an item has copies and partners in other buffers, so one could end as in the old connector and another as in the new. Each round of testing found more such edits.

## Rule

`Hops` cuts both connectors apart at their ports and holders. The *edit* is every hop that differs. `Spread` then asks two things of each old holder:

- Is the edit **behind** it: upstream, or on another branch of a fork upstream?
- Is the edit **ahead** of it: downstream, or on two ways into a channel where its items meet others?

With only the first, an item ends as in the old connector, and with only the second as in the new. With both, the change is refused. An item that is carried with an edit behind it is marked, so the next change counts that edit too. A poor pairing only makes the edit larger.

`EditZone` parts the edit by kind, and lets these pairs through:

| Behind | Ahead | Why |
|---|---|---|
| A new reader | A new reader | The item ends as before at all old ports. |
| A lost reader | A lost reader | It ends as before at all that stay. |
| The only lost reader | Its own expression | It ends as in the new connector at all that stay. |
| A lost reader, in an earlier change | A shorter wait, or a transformer that no route depends on | It ends as in the newest connector at all ports that stay. |
| A longer wait | Such a transformer, a lost reader, or a shorter time of the only wait | It waits as long as one of the connectors says. |

A reader's expression that can fail stops the item for all readers, so it counts for more. A longer wait is never ahead, a shorter one never behind, and a lease is no edit. So one new time is accepted in a loop too.
A pair is one item, so an edit that copies reach only as a pair is not behind either. Ports may come and go at a running total.
Credits that no reader or expression sees have no past once all are back: their buffer is then as the new connector would start it.

An item's partner is part of its fate. So its holder may not come to lie between a fork and its join, nor may [what sorts the other branches](bugs/raised-threshold-skews-join.md) change. One edit may feed two inputs of a join only if copies of one item meet there. A shorter wait is behind if a join after it gets a shorter time too.

An edit behind can also let later items pass held ones. So it is refused if it lies on the way to one of their readers, and their writers have a way round the holder to that reader. Lanes that a ring of tokens keeps in turn are excepted.

A dead letter counts as content of the holder that it left. A change does not read the letters, so it is not refused for them. It records each holder's position in a `Lineage.Rename`, and a retry goes through these as an item would have.
Release 0.4.0 ignores the new fields, and drops them when it makes a change, after which older letters stay.

## The oracle

`ArbitraryChangesTest` grows graphs from every kind of primitive, runs them by the reference semantics with readers that stay away, edits each four times, and retries letters. Values record the expressions and delays that they pass.
Such graphs have choices, so there is no one right answer to compare with. Instead all that befell a held item needs a *witness*: a run of one of its connectors, unchanged, that gives it the same values at all ports together, as short a wait, or a like disorder.
So does each `Meeting`: which item became its partner in a pair, in a group or at a `syncdrain`. Few such graphs have a fork and its join, so a second series starts from two lanes that meet, and mostly redraws what feeds them.

It excuses what no change could help:

- Readers that have gone, or are newer than the witness's connector, are judged each by itself, unless the item reached nobody, or readers that no connector had together.
- Counts are not compared where a variable repeats items, a run never rests, an item is still a letter, or a retry has given items other partners. Values and waits still are.
- Any credit is as good a partner as another.
- In the second series a witness may have larger fifos, since a change that adds room can end a jam.
- A series with a connector that lets nothing through has no witnesses.

Its letters come only from fifos, no transformer of it alters a key, and it does not ask for partners after a retry. `PartwayItemsTest` and `InheritanceTest` have examples with letters.

With 0.4.0's objections alone, it failed within its first 1,000 series. With the check, it found [five more causes](bugs/arbitrary-edits.md).
Then 100,000 edits passed, in 25,000 series (`-Dedits=100000`). Of those, 34,781 were accepted with items held, and 2,202 letters went back. That run excused every reader that came or went.

The check of partners fails within 400 series without `Reunions`, and found [that an edited filter mispairs items](bugs/raised-threshold-skews-join.md).
The rule above has passed the seeds of `-Dedits=100000` in both series, and CI runs 1,600 edits of each:

| Series | Edits | Accepted with items held | Letters that went back |
|---|---|---|---|
| Around a queue | 100,000 | 34,689 | 2,198 |
| Around a meeting | 100,000 | 24,558 | 3,069 |

The first such run raised ten alarms. Three tightened `Reunions`. Five led to the excuses for credits and larger fifos, and two were rare fates that needed over 1,000 witnesses.

## Options

| Option | Outcome |
|---|---|
| More objections | Not tried: they judge one buffer at a time |
| Pair every channel | Not built: digests of hops need no pairing, and ignore syncs and names |
| Count a new reader as ahead | Built first. It refused two subscribers added in a row (`second_new_reader_is_refused`) |
| Never count a new reader as ahead, nor a lone new time | Built second. Both let [an edit behind](bugs/new-reader-doubles-delivered-items.md) [pair up with them](bugs/retimed-delay-frees-item-early.md) |
| One kind of edit, with a new time at its buffer's exit | Built third. It refused a new lease in a loop |
| Accept a transformer's edit ahead of items that missed a new reader | Built fourth. Such an item got the new form without reaching the new reader, as in no connector of the series |
| Let a guard that goes count for nothing | A window's drain could then move across its items, which took a second credit |
| Delete the analysis of cells and totals with the objections | Not done: a variable is never empty, so its threshold could never be edited, nor a total gain a reader |

## Cost

The check does not read expressions. It refuses harmless edits in loops and on two branches, such as one expression in a component that two subscribers use, or behind lanes whose filters exclude each other.
