# Requests with short timeouts are shut out across a cut

**Found by** an independent model tester of the core. Each needs a timeout of under a round trip, and no fault. The refusals are true, but no such request ever succeeds.

| Script in `faults/` | How it shows | Cause, from reading | State |
|---|---|---|---|
| `far_lossy_never_learns_lease` | No put passes a `lossy` that is 60 ms away. | A lease that lapsed did not raise the next. | Fixed, since [leases are gone](lossy-misses-earlier-take.md). |
| `far_writer_starves_polling_reader --side router` | A far reader that waits shuts out a near writer. 0.2.0 serves it. | The input is [reserved](remote-writer-starves.md) for the far reader, and each put expires on its way up. | Open |
| `far_writer_starves_polling_reader` | A far writer that waits shuts out a near reader. | The oldest writer is chosen each time, and the take expires before its vote. | Open |
| `low_traffic_refuses_timed_alarms` | Low traffic shuts a far writer out of the high input's buffer. | The buffer yields for 1 s after a refused round, and the next put comes later. | Open |

No fix has been tried for the open ones. The earlier fixes all count on a second try, which these requests do not live to make. A request that cannot last a round trip should go to a near partner, reserved or not.
