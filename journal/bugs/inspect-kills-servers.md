# One `inspect` killed two servers

- **Found by** an independent model tester of the limits, with `faults/isolation/inspect_kills_servers.py`.
- **How it showed.** One item of 900 KB waited in 1,000 buffers. `inspect` ran one or two servers out of memory.
- **Cause.** It asked for the items of all buffers at once, and only each buffer's answer had a bound.
- **Fix.** `ItemCensus` asks in waves of 4 MiB, sized by what the buffers said they hold, and each question carries its bound. It stops once
  it has 4 MiB, dead letters first. Every buffer's count is still given. A server works on two inspections at a time.
- **Cost.** Past that size, buffers are listed without their items. The servers' `items` call has a new field.
- **Test.** `AdminTest.inspectListsOnlyAFewMegabytesOfItemsButCountsThemAll`.
