# A shard waits for a dead server that was leaving it

**Found by** a model developer, with the Raft simulator. It is open: a wait, and no loss.

**How it shows.** Server d replaces c beside a and b. All have logged both lists of members, and only the leader a the new list alone. Then a and c fail.
Servers b and d elect nobody. If a restarts, it stays behind its gate. `recover` ends the wait.

**Cause.** To b and d, two of the three old members are gone. To a, c can still win an election, with a vote that a may have forgotten.

The cluster simulator found the second wait in another form, about once in 3,000 seeds. Server c is removed while b is down, and d loses its disk before b has caught up.
Only a then has the new list, and it cannot tell whether that was ever committed.

**Tried and failed.** Each was built, ended its wait, and was undone.

| Attempt | What it showed |
|---|---|
| During a change, elect by the new members alone. | 20 of 1,912 seeds broke `ELECTED_BY_A_MAJORITY`, the first being 116. The old members can elect another until they have logged the change. |
| Open the gate once all the new members have answered. | 2,000 seeds passed, but a scripted run had two leaders in one term: d votes for c, loses its disk and votes for a, and then b's vote reaches c. That run is now a test. |

Skipping many terms at such a start was not built. It would spend the forgotten vote, but leave b and d waiting as before.

**Why it stays.** The first wait is Raft's own: two of the three old members are down, and may be serving without b and d. The second comes from trusting no disk to be current, as does any wait of two copies for a third.
Having members refuse their votes to a leaver was thought through, and not built. If only a and c hold the joint entry and a fails, c is the only server that can win.

**Tests.** `DeadLeaverTest`, which shows both waits, and that each ends when the servers return or with `recover`.

**Area:** progress
