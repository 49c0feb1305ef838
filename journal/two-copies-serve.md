# Restarting while the third copy is away

## The problem

A copy that starts cannot tell whether its disk is current, so it [asks both others](restart-gate.md). With one site cut off, any restart at a second site stopped
the shard until the cut healed, though two good disks could reach each other.

## Options

| Option | Verdict |
|---|---|
| A token on the disk and in one peer's memory, for planned stops | It does nothing for a crash, and trusts that a disk is restored whole. Not built. |
| Demote the absent copy through the log, in four phases | Safe, by a model. But if one of the pair then dies, the other and the healed third must wait for it, which breaks the promise of progress. Not built. |
| Make a fresh copy at a reachable site within seconds | A site's loss would copy every shard at once, at peak load, and two copies at one site need quorums that know about sites. Not built. |
| **A promise, held in memory by the partner and a witness** | Chosen (f2331cf). No data moves, no quorum changes, and nothing is stored. |

What the restarted copy needs from the third is only what the two of them did without the partner. So once the third has been away for a second, each of the pair promises to deal only with the
other, and writes its term and position into the promise. The promise then stands in for the third's answer, even for an empty disk.

Demotion's price comes from having one holder: if it dies, nobody can release the promiser. With two holders, a restart needs both and a release either. A planned stop has the partner as
its only holder, since a stopped copy needs no release. So three servers cover planned restarts, and a fourth covers crashes.

## What nearly went wrong

All were found by reasoning before the first run.

- **Shunning only the third is not enough.** A newcomer could win with the votes of the promiser and the third. So the promiser hears nobody but its partner.
- **Telling both peers at a planned stop is unsafe.** A start that only one hears of would leave the other's promise standing.
- **A partner that has itself restarted must not take a promise before it reaches its floor.** Its answer stands for what the promiser acknowledged since the promise, and it may have lost that.
- **A late message could revive a revoked promise.** A holder takes one only with a ticket that changes at each revocation.

## Evidence

`spec/promise.pml` holds in 239,687 states, and fails without each of its six rules. It abstracts the log to a count, and leaves out changes of members and the third point above. The Raft
simulator runs it, with 1,506 vouchings in 3,000 seeds, but 20,000 seeds caught neither a copy that breaks its promise nor a promise without its position: that takes three faults in order. `RestartGateTest` has a case that fails for each. On real servers with a site cut off, a put completed within 30 ms of the return of a stopped server (three servers) and of a killed one (four, nine).

## What is left

With three servers a crash of a machine still waits for the third, though [not one of a process](bugs/restart-while-site-is-cut.md). So does a crash in the first two seconds of a cut, and [a crash of both of the pair](bugs/crash-while-third-away.md).

## Witnesses

Once a copy has been away for 3 s, each of the other two promises to deal only with its partner, and a witness remembers that. After a crash, the partner and
the witness together can vouch for its disk, so the partner must keep running meanwhile. Either can free it from the promise when the third copy returns.

| Witness | Chosen | Covers a crash of |
|---|---|---|
| An active server at another site | If one answers. It may be at the partner's site only if that site has two of the copies. | The process, its machine or its site |
| One at the copy's own site | Otherwise, if one answers on a machine of its own | The process or its machine |
| The copy's own machine, through a file in `/dev/shm` | Otherwise. It needs Linux, and a container must keep its `/dev/shm` through a restart. | The process |

Release 0.5.0 chose the own site first, as the likeliest to be in reach, and tried the next witness after 0.8 s of silence. So when one of nine servers was dead and another site lost power, three of ten shards lost a copy and its witness together, and waited for `recover`.
Merely turning the order round would take 0.8 s for each server of a site that is cut off. A copy now calls up to three of each kind while it waits to promise, takes the best that has answered, and goes on calling those that are better. That also did away with a counter and a flag.
