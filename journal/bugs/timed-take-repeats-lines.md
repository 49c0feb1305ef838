# A `take` with a timeout wrote lines again after a short outage

- **Found by** an independent model tester of the clients: `faults/exactly_once/timed_take_repeats_lines.py`. The next run wrote about 1,200 lines again.
- **Cause.** The first unknown outcome closed the session, as [a signal](stopped-take-repeats-lines.md) did.
- **Fix and cost.** The same: every way of ending cancels, writes and acknowledges, and only then closes.
- **Test.** The script. `StoppedTakesTest` covers that way of ending with a signal.
