# A crashed copy with no witness waited for the third

**Found by** the model developer who [kept witnesses away from the partner's site](healed-site-is-shunned.md) (`faults/progress/restart_while_site_is_cut.py --servers 4 --fault kill`). 0.2.0 served there.

**How it showed.** With site c cut off, the server at b was killed and started again. Its shards waited for c, since the only spare server was at a, with the partner. Any cluster of three servers did the same.

**Cause.** A [promise](../two-copies-serve.md) needs a witness that does not fail with the partner, and no server was one. The proofs that no design could serve took it that a crash leaves nothing but the disk.
That is true of a machine. But most crashes are of a process, and then the machine's memory is still there, and no backup has it.

**Fix.** When no other server is fit or answers, the witness is the copy's own machine: a file in `/dev/shm` (`OwnWitness`, `SharedMemory`). The protocol is the same. That witness is never out of reach
of a running copy, so it can shut nobody out. Another server is still preferred, since its word outlasts a reboot, and the copy changes to one as soon as it answers.

**Set aside.**

| Way | Why not |
|---|---|
| A witness at the partner's site, and a promise that lapses with time | An old disk would be safe only while clocks run at one rate. |
| Take a closed connection as proof that the copy died while bound | A proxy closes connections too. |
| The machine's memory as well as another server, either being enough | A copy that starts on another machine could be freed there, and come back to a memory that still vouches. |

**Cost.** Clusters of three now make promises too, so a copy that returns has its first message turned away. A killed server that never starts again leaves a small file for each copy until the next reboot.
It needs Linux, and a container that keeps its `/dev/shm`.

**What is left.** If the *machine* restarts and no other server was a witness, the shard waits (`--fault reboot`). For that, the two histories in the [earlier page](healed-site-is-shunned.md) stand.

**Tests.** `OwnMachineTest`, `OwnWitnessTest`, `SharedMemoryTest` and `OWN=1` in `spec/promise.pml`. The Raft simulator has such a memory too, but 2,000 seeds did not catch one that never forgets.
