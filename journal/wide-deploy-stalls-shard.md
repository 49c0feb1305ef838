# A wide deploy stalls its shard (open)

**Found by** an independent model tester of the limits (`faults/wide_deploy_stalls_shard.py --heap 4g`).

**How it showed.** While a topic with 55,000 buffers was deployed, a queue on its shard waited 5.1 s. Nothing was lost.

**Cause.** A profile of three servers that shared three busy cores shows no single hot spot.

| What | Share |
|---|---|
| The install, in one turn of the shard's loop: writing the part as JSON, and building its regions and buffers | About 70 samples of 10 ms |
| Collecting garbage while over 1 GB of new structure survives | Pauses of up to 1.5 s |
| The failovers that these set off, in each of which the new leader builds the regions again | 45 to 85 samples each |

**Attempt.** A young generation of 128 MB cut the pauses to 0.6 s, and the longest wait to 3.0 s. That is still over the bound, so it was not kept.

**What is left to try.** Build a part's regions off the loop, at an install and at a takeover, while the part sleeps. Their constructors schedule work and reserve memory on the
leader, and the commit protocol must be recovered before any message is heard, so this is a change to the whole engine.
