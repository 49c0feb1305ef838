# A request behind 250,000 stuck ones was never booked

**Found by** a model that tested 0.6.0, with `request_behind_many_is_never_booked`. A resource fitted only the last of 300,001 requests in a bag. The server went idle, and the step never fired.

**Cause.** The search found the step. `Seniority` then looked for one with an older request, and counted the dead ends of all requests against one limit. It gave up, and nothing had it try again.

**Fix.** Each item of the first bag that a search goes through has the whole limit, as a seed's items do. And a search that gave up is made again as soon as further items have gone to sleep.

**Tests.** `StuckRequestsTest`. **Costs.** A search that is hopeless for each of many requests lasts longer before it gives up. It runs aside.
