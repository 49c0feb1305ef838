# Data of earlier releases is converted once

The manual has [today's rules](../docs/internals/upgrades.md#data-of-earlier-releases). This page has the reasons.

## The problem

Releases 0.1.0 and 0.2.0 recorded less than later code needs. Release 0.3.0 made up for that at each use: three sets of rules in `Inheritance`, a flag through
`Fates`, a guess in `undeploy`, a loop in the catalog's review, and a message between fragments that said that a region needs no saved requests.
Three known issues came of it. All three were reproduced on folders that the real 0.2.0 wrote.

| Bug | In 0.3.0 | Script |
|---|---|---|
| A plain `undeploy` took items for tokens, once their put port was gone. | It said "dropped 0", and five items were gone. | `upgrade_drops_items_among_tokens` |
| A ring that 0.2.0 had half restarted kept its old token too. | Two tokens | `upgrade_doubles_token` |
| Nothing said where a closed port's outcomes were. | 404 for a repeat | `old_undeploy_hides_outcome` |

## When to convert

| Option | Verdict |
|---|---|
| Rewrite each folder at its start | Not built. No folder has the facts: a region's rules are in the catalog, and its items on several shards. Copies would also have to rewrite alike from different log positions. |
| All connectors, before the catalog answers anything | Not built. Shards need the catalog to start, and one shard that is away would stop every deploy. |
| **Each connector, as the first stage of its rollout** | Chosen. It gets that stage's lock, retries and fenced orders. The mark is in the row, so it travels with a backup. |

A move or an install that was under way ends first, since it needs nothing that is missing.

## The rules

**Tokens or items.** Counting every token as an item would have made each old sequencer need `--force`, and refused changes that were accepted before. So the
conversion compares values: what a connector holds beyond the tokens that it starts with counts as items, there and in all buffers behind. The first plan
looked at a running connector, which can miss an item between two shards. It now pauses the connector. If it cannot read, everything counts. So it does if [a put port that had clients is gone](bugs/old-data-is-guessed.md).

**A half-installed change.** Items go [where 0.2.0's matching says](bugs/old-data-is-guessed.md). The installed parts have fired since, so they no longer hold what they
were given, but a ring's tokens cannot have left them. Their number tells whether the ring was kept or started afresh. If it fits neither, the change stops and asks.

**Saving ports.** A part without a list saves at every port, which is only slower. The catalog has the whole region, and sends the list as one effect. Deploying the
same plan again would have needed no effect, but room for a second copy of all items.

**Copied folders.** At first only a shard's files showed that a folder of an earlier release was a copy, so each shard needed `recover` and the cluster kept its id.
Now the whole folder counts as a copy if its view and all its votes were born after they were last written. The view alone would also accuse a folder that
was moved long ago and has run since. The broken seal is saved before the view is rewritten. `faults/upgrades/old_folders_are_adopted.py` checks it.

`second_upgrade_revives_first` seemed to stall on an overloaded machine. On one core with three busy loops, the servers took 17 s of its 40 s to listen, and four
`recover` calls in turn took the rest. Each step was still advancing at the limit. One `adopt` now replaces the four.

## What is left

- Release 0.4.0 compared values alone, and kept 0.3.0's guess. Its record cannot be told from a true one.
- The conversion writes each row anew. So a part of an undeployed connector, which 0.3.0 had set aside on a restored shard, is retired and keeps only its outcomes.

## Limits

| Limit | Reason |
|---|---|
| Copies that forked before the upgrade to 0.4.0 are not always told apart, if they were rolled back block by block or copied without their files' times. Upgrade from folders that last ran together. | Their logs have no marks, and [checksums show only some forks](bugs/unmarked-fork-stops-shard.md). |
| In a connector that 0.1.0 or 0.2.0 deployed and 0.4.0 converted, an item from a port that is gone can pass for an initial token, which a plain `undeploy` drops. It must have the bytes of a token that has left, or 0.3.0 must have changed the connector or refused to. | Those releases did not record where an item came from, and 0.3.0 recorded a guess. |
