# Takes that come and go hold up a put before a branching `lossy`

**Open.** The model that ended [refusals without proof](../unseen-is-not-absent.md#only-with-proof) noted it, and another measured it in `Lockstep`.

**How it shows.** A put feeds some `lossy` channels, each of which leads to two readers on two other shards, 40 ms away. Each reader takes about every 50 ms.

| The put's longest wait in 20 s, if takes | 2 channels | 8 channels |
|---|--:|--:|
| time out after 100 ms | 0.3 s | 0.4 s |
| are served by near writers | 1.0 s | 6.0 s |
| are cancelled after about 20 ms | 6.0 s | Never served |
| are cancelled, with the attempt below | 0.4 s | 3.1 s |

**Cause.** No one fragment can settle such a loss, so a round falls short if a take comes or goes. A take that has timed out [stays until a try commits](../one-instant.md#the-rules-as-built), so each try gains a port.
One that is cancelled, closed or served leaves at once, and the next try starts from nothing.

**Failed attempt.** Each cancel was put off for 300 ms. That helps, but a cancelled take goes on getting items meanwhile, and it does nothing for served takes or closed connections. A close cannot be put off, since nobody would hear of the item.

**Not built.** Amending a round's shares, or [the look](../loans.md#rules-that-were-wrong-or-needless). Both change what a vote means.

**Test.** `SpoiltAbsenceTest.norIfTheyAreCancelled` is expected to fail.
