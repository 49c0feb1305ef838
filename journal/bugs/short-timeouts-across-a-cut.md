# Requests with short timeouts are shut out across a cut

**Found by** an independent model tester of the core. Each needs a timeout of under a round trip, and no fault. The refusals are true, but no such request ever succeeds.

| Script in `faults/` | How it shows | Cause, from reading | State |
|---|---|---|---|
| `far_lossy_never_learns_lease` | No put passes a `lossy` that is 60 ms away. | A lease that lapsed did not raise the next. | Fixed, since [leases are gone](lossy-misses-earlier-take.md). |
| `far_writer_starves_polling_reader --side router` | A far reader that waits shuts out a near writer. 0.2.0 serves it. | The input is [reserved](remote-writer-starves.md) for the far reader, and each put expires on its way up. | Fixed by the last call |
| `far_writer_starves_polling_reader` | A far writer that waits shuts out a near reader. | The oldest writer is chosen each time, and the take expires before its vote. | Fixed by the last call |
| `low_traffic_refuses_timed_alarms` | Low traffic shuts a far writer out of the high input's buffer. | The buffer yields for 1 s after a refused round, and the next put comes later. | Fixed by the lobby |

The earlier fixes all count on a second try, which these requests do not live to make.

**The last call.** Just before a request is refused for its timeout, a second automaton over its own fragment looks for a step with that request, ignoring what
reserves its port. No round trip is measured. The far rival loses no step that it could have had, but [is passed](last-call-passes-older-writer.md).

**The lobby.** A buffer's end is no longer offered as blocked while rounds rely on its other end. The share waits at the buffer until they are over, and the buffer
is no reason meanwhile. After 400 ms the share is refused and the end is offered as blocked. A request on the buffer's own shard outstays its timeout instead.

| Rejected | Why |
|---|---|
| Hold the expiring take for the far writer | A take with a timeout of 0 would wait a round trip, or end `unknown`. It now waits, without being held. |
| Let the put into the buffer, and have the low rounds look again | The put's answer can be seen, and a chain of steps could then contradict the low step's instant. |

**Tests.** The two `ChurnTest.aBrief...` tests of near partners and `DistanceTest.evenIfItsPutsAreBrief` fail without the fixes.

**Cost.** A fragment with contested timeouts keeps a second automaton. A share may wait 400 ms once for a round that is in doubt, and its coordinator's later shares wait behind it.

**Later.** The last call sees one fragment, and passed far rivals. A request now [stays for its step](last-call-passes-older-writer.md) first.
