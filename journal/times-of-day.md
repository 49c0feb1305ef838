# Times of day under wrong clocks

In 0.6.0 the `at` of a log or a history never went back. So one step on a clock that was 400 days ahead froze it for 400 days, and every search by time was wrong.

| Design | Why not, or what it does |
|---|---|
| Go back whenever the leader's clock is far behind the latest `at` | A leader cannot tell whether its own clock is slow or the earlier one was fast. `at` would go back after a right step. |
| Let a history's places go back with `at` | A take would be listed before its put. |
| Give the misdated steps new places | Parts notice at different moments, so an item's steps across a cut could swap. |
| **Compare clocks** | Chosen. Each server reads the clocks of the catalog's servers every 2 s. If most are over 1 s away from its own, it dates steps by theirs. So one wrong clock of three misdates nothing. |
| **Go back only from over 5 s ahead of a time that most clocks confirm** | Chosen for the rest: a single server, clocks that were mostly wrong, or times that 0.6.0 has frozen. |

A log notes the offset at which its times go back, and a seek halves each stretch. It passes over an item only if that is dated in the future, the time that is sought is not, and the item came before it.
The first version also lowered the time of the last dropped item. A model that tested it showed that a slow clock then hid a gap from later seeks. Now such a seek needs a kept item from before its time.
A history's places go on rising, and its pages and blocks then carry their own dates. Both need level 4.

## What is left

- After such a step, a partition's places stay ahead until the true time has caught up. Its later steps have the right `at`, but are listed after those of partitions that had no such step.
- A seek cannot tell a misdated item once its date has passed. It then begins there, so it gives more and never less.
- A single server, or most of a cluster, cannot tell a clock that is now slow from one that was fast: both show the same step back. So `at` goes back for either.
- Clocks that differ by under 1 s are taken as they are.
