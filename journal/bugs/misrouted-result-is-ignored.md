# A result at the wrong partition completes, and is ignored

A model that sorted the known bugs of 0.6.0 found it, where the manual admitted it. The job then failed with "lease expired".

`RouteCheck` left out ports that are routed by ticket. It now checks them like any other, at the price of reading the ticket on a network thread. `RouteCheckTest` and `misrouted_result_is_ignored` show it.
