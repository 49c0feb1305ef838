# The restart gate

**Problem.** A copy cannot tell whether its disk is current. If it votes at once after coming back empty or old, it can
elect a copy that lacks acknowledged records. With the floor taken out of `Gate.mayElect`, the copies in
`RestartGateTest` that lack 500 acknowledged records elect a leader.

**Choice.** Every start asks the other members for their term and log position, twice over, before the copy votes or
accepts records (`Gate`, `Census`). All requests reach SOFAJRaft through `Receiver` and leave through `Sender`, so the
gate is a filter and the library is not forked. It covers votes, pre-votes, `TimeoutNow`, and the election that the
library holds by itself when a log names one member. First built in df206b7.

## Options

- **Ask once, and make the leader wait for its own disk.** That puts every hiccup of the leader's disk into commit
  latency. Asking twice is as safe and costs one more round trip at a start. Neither was timed.
- **Shut the gate again when the floor may have vanished.** A copy that is merely behind when its leader dies would then
  wait for the dead leader, instead of voting for the third copy. It asks again while it stays open.
- **A token for planned restarts.** Not built: in a rolling restart both other copies are up, and can be asked.

## Changes of membership

These rules are tested (`CensusTest`, `MembershipTest`), and `spec/gate.pml` checks the replacement of one copy.

- The copy asks the members named by the most up-to-date log that it has heard of, old and new ones during a change. So
  a disk from before a change finds the present members, and does not wait for a removed one.
- "Ask everyone" would stop a new copy from ever replacing a dead one. A copy that is not yet an established member
  needs only a majority that includes the present leader. Once the change has begun it needs everyone.
- A former member is asked only until half of the new ones have logged its leaving (`simulation.md` says why), so a leader takes no records while it removes itself.
- A log that names only this server proves nothing, since the group may have grown. The members that the copy was
  started with are asked as well.
- A new group forms when all its founders are empty and agree on who they are.
- The library refuses a pre-vote from a server that its log does not list. A copy that missed a change could then never
  help elect the new member, so `Receiver` answers pre-votes itself.

## What it costs

If one of three copies is dead and a second restarts before the first has been replaced, the group waits: the leader has
lost its majority and cannot remove the dead one. `status` names the server that it waits for. The way out is
`Group.forceMembers`, which loses whatever only the absent copies held.

## Evidence

Four rules were taken out in turn at bc2c84d, and each time a test in `RestartGateTest` failed: waiting for both
answers, the floor, asking again, and the block on electing itself at start. `RandomFaultsTest` (kills, partitions,
empty and old disks under load) ran 4 seeds of 100 rounds there, with nothing lost and no term led twice.
