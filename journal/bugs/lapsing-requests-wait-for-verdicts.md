# Requests that lapse wait for seconds, and end as `unknown`

A model that measured 0.6.0 found it. It is open. In a cut row whose steps need three writers, requests with timeouts of 50 and 70 ms waited 12 to 15 s, and a quarter ended as `unknown`. Nothing had failed.

**Cause, by reading.** `Closings` refuses a request only when it has no step, and only while no round holds an earlier one of its client. One waiting order gives a step to every lapsed offer of a tug, though it can use only one.
Across cuts an order is nearly always waiting or in a round, so the offers pile up, and the pile then gives every later order a step.

No fix has been tried. One would count, for a lapsed request, only the partners that were there at its timeout and that no earlier request needs. `lapsing_requests_wait_for_verdicts` shows the bug.
