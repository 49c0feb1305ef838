# Marks tell histories apart

**Problem.** Raft takes equal terms and indexes for equal entries. Copies that are put back use both again. Release 0.3.0 made the first term after a start the date, so that the later
history won, and added three rules to the gate for when the date was wrong or missing. Four known losses were left, and `faults/no_silent_loss/foreign_copy_replaces_shard.py` showed a fifth.
Each came from picking a winner by an order that nothing guarantees.

**Design.** [The rules](#histories) are below. The options that were not built were judged by reasoning, and have no numbers.

| Option | Verdict |
|---|---|
| Better dates | No: a clock that was once wrong stays in the terms. |
| A mark only from the first leader after a start | Not built. Its mark may never commit, so its successors need a rule too, and the history that was given up may have no mark of its own. |
| A mark in every term | Chosen. It is 8 more bytes in an entry that each leader logs anyway. |
| A second entry that confirms the mark | Not built. It puts one more commit before a leader serves. |
| Each copy saves the commit that it knows of | Chosen. It costs one fsync a term on each copy, and the same value keeps [a copy that is behind](bugs/ready-before-caught-up.md) from leading. |
| A mark in every append | Not built. A leader shows its marks only until a follower has acknowledged, so a put pays one byte in each append. |

**Wrong guesses.**
- "Two copies that lack a confirmed mark were both put back." One may have lagged while the other lost its disk, and that must cost nothing. Only seals show two old folders.
  So two disks that are emptied, or rolled back block by block, still follow the third, and lose unnoticed what it never heard of.
- "The commit index will do as the known commit." An entry that a later term committed may be missing from a more up-to-date log, as in figure 8 of the Raft paper. That would pass for a fork.
- "Two against one decides a fork." Two rolled-back disks beside an intact one look the same as the reverse. It is now the planted bug `let-majority-win-fork`.

**What the simulator found.**

| Seeds | Fault | Fix |
|---|---|---|
| 2 of 3,000 | A healthy group reported a stop for a moment, since one pass's answers are of different times. | Two passes in a row must find it. |
| 2 of 10,000 | A fetched snapshot reached the disk before the known commit. After a power cut it passed for the whole log. | The fetch waits for that write. |
| 2 of 10,000 | During `recover`, a fork that had not been told yet led an empty survivor, and the chosen copy was left out for good. | Survivors ignore a leader that has a mark which was given up. |

Unit tests found two more: an unmarked log with higher terms was not taken for a fork, and a survivor could yield to the second on the list before the first had answered.

**What dates also did.** They kept the terms after `recover` above those that other shards remembered. Survivors now skip 10,000 terms.

**Left.** Logs of earlier releases have no marks. If such disks are rolled back block by block, or copied without their times, only [checksums of their entries](bugs/unmarked-fork-stops-shard.md) can show a fork among them.

## Histories

Every copy starts behind the *gate*: it takes no part until the others have said how far their logs go. Their answers also show whether they share a history. No clock is asked.

| Fact | What follows |
|---|---|
| A copy stores its cluster's id. | One of another cluster is set aside, and catches up from empty. |
| Each term begins with a random *mark*. Snapshots keep the last 512. | Two logs are *forks* if a term's marks differ, or if one has passed an entry that the other knows to be committed, and lacks it. |
| A copy saves the latest commit that it has heard of, once a term and when it is behind. One of five does so [twice a second](bugs/good-copy-returns-late.md). | It neither leads nor votes below that. If no copy holds it, the group stops. |
| A folder has a *seal*: a file named after its own birth time. | A copied folder counts as put back until it has caught up. A majority of those stops the group. |
| A log of an earlier release has no marks. | It counts as a fork of a marked log, of one with another checksum at the same term and index, and if it was put back, of an intact one. |

A fork is set aside if a majority of three serves without it. So it is if every majority includes an intact copy of the other side, and the fork was put back, is no member,
or knows of no commit that they lack. Otherwise the group stops until the right files are back, or `recover` names a side. What is set aside stays in `groups/shard-N.set-aside-K`.
